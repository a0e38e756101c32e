# What the libraries link

> 2027-01-02, `c91a351`. **Holds.**

Someone who embedded the Rust SDK also linked the gateway's server and the validator's rules. `lantern-protocol`, which is pure functions, linked `tokio`. And every key signed with a
library that its authors mark as alpha, even for an operator who had chosen the conservative one.

| Packages linked, with default features | Before | After |
|---|---|---|
| `lantern-protocol` | 145 | 58 |
| `lantern-client` | 260 | 169 |

## The protocol

`tokio` came through Commonware's crates, and the plan was to turn off their default features. **That plan was wrong.** Their source compiles the verifier's AVX-512 code only with the feature
`std`, and `std` is what brings in `tokio`. Everything would have built and passed, with a validator's main cost about three times as high.

So those crates are optional, behind the feature `fast`, which the servers turn on. They have `tokio` anyway. A program that only embeds the SDK checks signatures with `ed25519-zebra`, unless it asks
for `fast`. [A test](../../crates/cli/tests/dependencies.rs) holds both lists, and checks that `lantern` keeps `std`.

## Signing

| On one core with AVX-512 IFMA, best of 15 | Commonware | `ed25519-zebra` |
|---|---|---|
| Deriving a key | 7.0 µs | 18.9 µs |
| Signing | 7.5 µs | 15.6 µs |

We could have made signing follow the operator's setting. But a validator signs once for a whole batch, so the difference is nothing to it, and wallets have no such setting. So every real key signs with
`ed25519-zebra`. The lab derives a key and signs for every transfer, and would have needed three more cores at 150,000 a second. Its seeds are public, so it keeps the fast library, through
`SecretKey::from_public_seed`. The same test checks that nothing which ships calls that.

## The rest

- `--direct` runs a gateway inside the command. That was the SDK's only use of the server, so it moved to the command.
- Our parser of licence expressions gave way to the `spdx` crate. `cargo-deny` would have had to be compiled on every new machine, and does not read npm's lock files. We do not check advisories.
- Tests ran `sudo apt-get` unasked. Each suite still names what it needs, so that no second list can drift, but now asks first. CI says yes with `LANTERN_INSTALL=1`.
