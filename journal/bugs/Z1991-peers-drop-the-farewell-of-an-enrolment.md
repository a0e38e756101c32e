# Z1991: Peers drop the farewell of an enrolment that waited for a copy, so its key file is never barred: two receipts

> 2027-01-09, `8c27150a`. Rank 1. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

A copy with no anchor runs for a time, and is ended. The key enrols in A, and its start waits because of that copy. The operator leaves A (`--lost`, all peers up, no warning), enrols in B, and truthfully says `--alone`. A returns, and a standby with A's file votes, beside the validator if that reaches no peer. With one liar, two receipts verify. It showed in 3 of 3 runs, and takes more steps than Z1987 or Z1988.

- **Breaks** the same as Z1987.
- **Cause:** a farewell's `since` is `cleared + 1`, which is below the uncleared copy's. `is_latest_unanchored` ranks by `since` first, so the farewell is not kept, and B's enrolment erases it.
- **Control:** with `--alone` before the move, the standby is barred. **Before:** fix4 shows it too.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1991_farewell_below_a_dead_copy.py) shows it.
