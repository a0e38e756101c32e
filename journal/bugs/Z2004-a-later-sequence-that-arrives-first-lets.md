# Z2004: A later sequence that arrives first lets a rival past a restarted gateway's check, and the account freezes

> 2027-01-09, `8c27150a`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

Breaks N42, and the guide's "it first asks whether a quorum is free to vote in each sender's slot". It is a second hole in Z1581's fix, with no sibling.
Validators are split two and two, and sequence 0 is locked on one side. The gateway restarts, and now reaches all four. Another device's sequence 1 arrives 10 to 310 ms before its rival for sequence 0. **5 and 8 of 16 accounts froze.** Control: without sequence 1, none, twice. The build before was not run; it has no such check.

Cause, by reading: `Sender::is_cleared` belongs to the sender. A quorum denies sequence 1, and the rival that then takes first place is never looked up. Fix: store the sequence that was cleared, and check again when an earlier one comes, even if a run has gone.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z2004_a_later_sequence_clears_the_rival.py) shows it. CI does not play that.
