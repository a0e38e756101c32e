# Tests that can see

> 2027-01-02, `402c397`. **Holds.**

Outside testing planted eight bugs that passed all 453 Rust tests. Six skipped the verification of one kind of message,
and two skipped a sync. In both cases our tests did the right kind of harm, in a way that could not matter.

## Signatures

Our liars spoilt signatures on things that were true. Believing a true thing hurts nobody.

| Option | Why not, or why |
|---|---|
| Flip each byte of each encoded message | A signature inside a letter, a signed page or a sealed batch is covered by an outer one. The outer check fails, and hides a missing inner check. |
| **Build each message with a signer that spoils its nth signature** | Whatever covers that signature is made afterwards, and is valid. |

`protocol/tests/protocol/forgeries.rs` does that. An exhaustive match stops it compiling when a kind is added. A match
cannot force anyone to add a sample, so the test also asks the decoder which tags exist. It broke our own build within
minutes, when a reply gained a field.

The simulator's `forges` liar shows the harm. With each check removed in turn:

| Check skipped | Its directed test | First of 400 random seeds |
|---|---|---|
| Entries, a page's checkpoint, or transfers to finish | fails | 28 |
| A report's locks, endorsements, or marks | fails | none |

So the seeds alone are still not enough. Forged marks count only on the reader's own connection, and so need a hostile
gateway. Our first test of endorsements passed with the bug in. We guessed that a checkpoint had come before the forgeries,
and were wrong: the forger still collected true endorsements itself, and its peers adopted the checkpoint that it
showed them. It now hides that.

## Syncs

A killed process loses nothing, because the kernel still has its writes.

| Option | Why not, or why |
|---|---|
| Assert SQLite's setting, or count calls | It shows neither that the right file was synced, nor in what order. |
| A trait for the file system | It changes the code that ships, and does not reach SQLite. |
| A block device that drops writes, or FUSE | It needs root, or a kernel module. |
| `LD_PRELOAD` | It needs a second artefact, and a child process. |
| **Define `fsync` and `fdatasync` in the test binary** | The linker prefers them, for Rust and for the bundled SQLite. It takes two `unsafe` attributes, in a crate that does not ship. |

`crates/power-cut` records what each sync made durable, and gives the disk as a cut would leave it on either side of
each one. The three tests take under a second. They catch both planted bugs, and four finer ones, among them SQLite's
`FULL` in place of `EXTRA`.

The first run found a real bug. A new wallet's folder was never synced into its parent, so by POSIX a power cut could
lose the key and the outbox together.

Not covered: the merchant's database, a validator's whole process, and the TypeScript wallet.

## Planting quickly

The script built its copy of the tree in a target folder of its own. The wallet's test would have meant building most
dependencies twice. The copy now has its own version number, and shares the real target folder. Twelve bugs with named
tests took 78 s, on a busy machine.

Planting all of them showed that no seed of the first 5,000 catches `install-drops-what-was-parked`. A parked transfer must settle
in the middle of an install, and no peer may give it back. A scripted test now tries each such moment.

## Planting all of them again, 2027-01-08

The run was made in shards, on that day's earlier code. Of 153 bugs, 145 were caught, seven were missed, and one did not build.
Eleven newer bugs were tried only by their authors, behind switches. The whole run was not repeated on the final code.

| Bug | Missed by | Caught now by |
|---|---|---|
| `recovery-counts-doubters` | Every `doubts` trap | A new unit test, and an old one that was not named |
| `doubt-ends-on-2f-reports` | Every `doubts` trap | A new unit test |
| `words-hold-for-good` | Every `doubts` trap | A new unit test |
| `a-bond-does-not-bind` | Every `rosters` trap | An old unit test that was not named |
| `a-vouch-excuses-later-losses` | Its test of the feed | A new unit test |
| `a-question-outlasts-a-roll-call` | The run | A new scripted test |
| `page-not-verified` | One of its two tests, the simulator's | Only the other, in `protocol` |

No bug's edit was changed. For each of the first five, the unit test passed on sound code and failed with the bug switched on.
That was in one build with switches, and not through the script.

The first four break rules of safety. A unit test shows that the rule is kept, but no trap now shows the harm of breaking it.
We did not find why the traps pass. Our guess is that later rules, such as tenures and roll calls, stop those schedules first.
We have no argument that any of these rules is implied by another, so all stay.

`anchor-timeout-is-success` did not build. Its edit has been mended, and has not been run.

[U55](../bugs/U55-planted-bugs-that-no-attack-catches.md) and [U56](../bugs/U56-planted-bugs-that-escape.md) have the causes, the mends and a later run.
