# Z1046: `genesis verify` does not compare `peers.toml` with the signed endpoints

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The assembler puts addresses of its own in `peers.toml`. Each operator runs `verify --key --balances --id`, and gets "Verified", with the same id. No endpoint is shown. The network stays `joining`.
With TCP relays there instead, one party that is no validator would carry every link, and could stop or split the network at will.

**Promise.** N24 (`verify` refuses what `assemble` would not make), D34. O6 has three other cases, and its fix does not cover this.

**Cause.** crates/cli/src/genesis/verify.rs, `check`, drops `peers`, though it has the signed descriptors at hand. By reading, it also takes `epoch` 0 without showing that thawing is off.

Control: the same change in `descriptors.json` is refused.

**The tester's idea for a fix.** Compare each line with its descriptor, or with `rosters.json`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/z1046_verify_ignores_endpoints.sh) shows it.
