# Z1988: A leaving that reached no peer is never told if the store enrols again, so the old key file votes: two receipts

> 2027-01-09, `8c27150a`. Rank 1. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

`anchor leave --lost` reaches no peer, and says that "only this store can tell them". That very store enrols in a new anchor, starts and joins, with every peer up. It never tells them. The old database returns, and a standby with the earlier file votes, beside the validator if that reaches no peer. With one liar, two receipts verify.

- **Breaks** B4, B5, rule 4 of `tenures-without-clocks.md`, and anchors.md, "Moving". The command asks for a second run only before the store is set aside.
- **Cause:** `last_leaving` works out the farewell for `anchor_after`, but neither `enrol` nor an anchored start signs or sends it. Peers see one enrolment follow another.
- **Control:** if the command reached the peers, the standby is barred. **Before:** fix4 shows it too.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1988_untold_leaving_is_never_told.py) shows it.
