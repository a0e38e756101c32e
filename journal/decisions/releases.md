# Shipping it: builds, formats and a package

> 2027-01-02, `64f8236`. **Holds.**

Until now there was one binary and four units to copy by hand. Nothing said which commit a validator ran. Each format had a version, but a build
knew exactly one, so any change would have needed all 100 operators to restart at once. [The result](../../docs/releases.md) is described elsewhere.

## The commit stamp

| Option | |
|---|---|
| A build script | Cargo rebuilds every target of the package when it reruns, which here is a dozen test binaries on each commit. |
| An environment variable alone | Rebuilds only the binary, but a plain `cargo build` has no commit. |
| **A macro that asks git** | Chosen, with the variable to override it. It includes git's `logs/HEAD`, so cargo rebuilds only the binary that uses it. |

Only the last was built. After a commit, `cargo test --no-run` recompiled `lantern-cli` and none of the crates below it. A build is numbers and not text, since a
Byzantine validator's claim ends up on operators' terminals. Adding it to a validator's status was the last change that simply broke the wire, from 2 to 3.

## Changing a format

The usual design has each link agree on a version, and encodes for that link. That fits badly here. A batch is encoded once for all 100 links, and a relayed message is signed by
one validator and read by another, with whom it has agreed nothing. So the version that a build writes belongs to the build, and the handshake only proves that the other side can read it.
The price is two releases for each change, and old kinds that can never be deleted from the decoder.

The golden test could be made to pass by rewriting its files, with no new version. Now it never rewrites one. It also missed the order of three nested enums and the bytes of the store's own files.

### The rehearsal

Four validators and a gateway ran on one machine, while one wallet paid in a loop. The three builds differed only in their `VERSIONS`, so no new kind was sent.

| Step | What happened |
|---|---|
| One validator to the reader, and back | It voted each time. |
| All but one validator to the reader, and then to the writer | Payments went on. The last one was refused, and its log and the gateway's said to upgrade. |
| That one to the reader, and to the writer | It caught up. |
| A writer back to the reader | It voted. |
| Further back, to the old build | It refused the store. |

All 140 payments were confirmed, and each validator had settled 140.

## The package

It is made with `dpkg-deb`, which every Debian has. Debian's habit is to restart a service on upgrade. We do not: a third of the operators running unattended
upgrades at the same hour would stop payments.

The check runs the guides' own commands on a fresh Debian under a real systemd, so it tests the units' hardening and the guides too. Following the guides as a newcomer found these:

- The gateway's unit ran as the validator's user, so the most exposed process could read the validator's key.
- The guides gave no steps for installing a gateway's key, an indexer or the merchant service, or for recovering under systemd.
- The exchange's guide took the port of the merchant's guide. After both, its health check was answered by the wrong service, and it looped for ever on 401.
- The wallet's guide left a key and its passphrase in the clone, where `git add` would take them.
- The first command of the history page failed on the demo, twice over: no such folder, and the port was taken.

No Docker engine was at hand, so the image was never built. That is why its Dockerfile does nothing but install the package.

## Ports

The lab chose ports from 10,000 to 32,000, believing that the kernel hands out only higher ones. Where that range starts lower, an outgoing connection can take the port of a node that is down.
Ports are now chosen outside the real range if there is room, and held by a bound socket in any case.

Our first attempt to reproduce the clash failed: ten short runs of the old code passed, since every node listens before many connections exist. It took killing two validators while another process
held 10,000 connections. The old code then failed one run in three, and the new none in three, which alone proves little. So we also tested the kernel directly. With a range of ten ports, of which five were held,
it gave connections the other five, and then refused.
