# O8: `anchor status` says "answers, and is fit" while the anchor keeps the validator from voting

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The database's synchronous standby is away, so commits hang. Or the role may not update the table.
The validator does not vote, and `AnchorFailing` sends the operator to `anchor status`. That exits with 0, and says that the anchor is fit and that no process moves the row.
That reads as "the validator is down", which invites a restart or a takeover.

**Promise.** N11 (`anchor status` gives the true reason).

**Cause.** `inspect` only reads (crates/node/src/enrolment.rs:75-79).

**Repeated** 4 of 4.

Control: with the database down, it fails.

**The tester's idea for a fix.** Commit a harmless write to another key's row too, and check the four privileges.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/o8-anchor-status-says-fit.sh) shows it.
