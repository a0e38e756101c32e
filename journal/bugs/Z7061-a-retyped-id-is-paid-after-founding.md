# Z7061: After founding again, an id in another case is paid again

> 2027-01-10, `14ec491f`. Rank 1. **Fixed.**

**Found by** a model, as a tester of that day's fixes.

**How it showed.** `payout --id May` and `pay --id Fee` were paid, and the network was founded again. Then `--id may` and `--id fee` both paid again, from the same folder. The old network refused both.

**The cause.** [KN4's fix](KN4-a-payout-is-paid-again-after-founding.md) compared the old outbox's keys exactly, and the checks of spelling read only the new outbox.

**The fix.** Wherever the new outbox is searched for another spelling, the old ones are too, by the same `folded`: at a payout's first row, and for an id that a person typed. The answer is `unsure`. A program's other keys stay exact, as on one network, since its ids may differ in case alone.

**What it cost.** On a network that was founded again, a new payout or a new `pay --id` reads every old key once. That was not timed. Other payments still use the index. A retyped id is `unsure` even if its amount differs.

**Its test** is the one with this id in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs).
