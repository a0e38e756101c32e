# Z1720: After a move on this build, 619b9194 takes the farewell for a copy, and does not recover

> 2027-01-09, `d4ce3c25`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

Leave and enrol on this build, and go back. The validator stays `recovering`, and falsely logs "another process has run with this key and no anchor".
With `joined`, it first votes on this build and goes back well, but stalls in the same way at its next lost disk. I did not try the `enrol --alone` that it asks for.

- **Promise:** D77, N8, N11, N12.
- **Older build:** a move on d4ce3c25 passes. **Control:** 619b9194's own commands make the move.
- **Cause:** `Tenure::farewell` has `since = cleared + 1`. This build's `Past::note` takes the 1 off again. The older one does not, so `unanchored > cleared`.
- **The tester's idea for a fix:** have the next enrolment clear the farewell's `since`, with care for the rank of the next farewell. Give the step under going back, for a key that has not yet joined.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1720_going_back_after_a_move.py) shows it. CI does not play that.
