# Z7790: After a spell on 0.3.0, a peer that was dark before it still counts as dark

> 2027-01-10, `19b84eac`. Rank 1. **Open.**

**Found by** a model, as a tester of the fixes. It widens [Z7000](Z7000-two-snapshots-clear-each-other.md).

**How it shows,** in 2 runs of 2. With no anchors, C is down for 17 s, and A goes back to 0.3.0. C returns. A is upgraded again while it cannot reach C, and A and B are snapshotted. They pay with C, and go back while C is cut off. The slot gets a second receipt.

**Cause.** 0.3.0 does not log that a dark peer has answered, and the old record is believed however much follows it.

**What might mend it.** Log a mark at each start, and forget who is dark if a later start lacks one. That was not tried, and no test in CI shows the bug.
