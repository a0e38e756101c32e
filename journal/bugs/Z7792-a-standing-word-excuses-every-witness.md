# Z7792: Snapshots that are taken while an operator's word stands can spend twice

> 2027-01-10, `19b84eac`. Rank 3. **Open.**

**Found by** a model, as a tester of the fixes. It widens [Z7000](Z7000-two-snapshots-clear-each-other.md), and is the price of [Z7604](Z7604-a-clock-step-voids-a-word.md)'s fix.

**How it shows,** in 3 runs of 3. A and B start on `lantern trust` or `trust_disk`, and are snapshotted before they vote. They pay with C, and go back. The slot gets a second receipt.

**Cause.** A start on a word counts every peer as dark until it votes, so that a true word always works. The guide says that the word also promises that no such snapshot will start, and the command now prints that. That is a warning, and no fix. No test in CI shows it.
