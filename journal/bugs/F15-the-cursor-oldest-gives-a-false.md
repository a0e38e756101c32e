# F15: The cursor "oldest" gives a false gap in Python

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A subscriber from "oldest" was shown its only payment, and a gap.

**Cause.** Gaps were checked only if there was no cursor.

**Fix.** "oldest" is taken as no cursor.

**Cost.** Nothing.

**Test.** `a_gap_is_first_checked_from_the_oldest_cursor_as_from_none`, in `crates/client/tests/sdk/gaps.rs`.
