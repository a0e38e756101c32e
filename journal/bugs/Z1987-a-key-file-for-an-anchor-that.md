# Z1987: A key file for an anchor that the validator never started on is never barred: two receipts

> 2027-01-09, `8c27150a`. Rank 1. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

The key moves from anchor A to B, and the standby gets the new file, as the guide says. B is down before the first start, so the operator runs `leave --lost` with all peers up, and enrols in C. The command warns of nothing. B returns. The standby starts, recovers and votes, beside the validator if that reaches no peer. With one liar, two receipts verify. It is Z1717's outcome, with no wrong clock and no restore.

- **Breaks** B4, B5, rule 4 of `tenures-without-clocks.md`, and anchors.md: "Peers that heard of the move bar the earlier key file".
- **Cause:** peers hold no enrolment for B, so `Holdings::farewell` makes none, and `freed()` counts A's. Both files get the same `anchor_after`.
- **Control:** if the validator once ran on B, the standby is barred. **Before:** fix4 shows it too.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1987_unused_enrolment_is_never_barred.py) shows it.
