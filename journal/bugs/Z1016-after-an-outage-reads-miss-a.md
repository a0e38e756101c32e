# Z1016: After an outage, reads miss a certified opening of an owner who signed only once, and nobody finishes it in time

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** An owner signs one transfer in its life, an opening. All four validators vote, and `lantern verify` says "This transfer is final". The owner crashes before it sends the certificate, just as an outage begins.
  Once payments work again, verified quorum reads still give lane 0, flagged `undecided`. That lasts about as long as the outage did: 2 s after 3 s, 7 s after 10 s, and 59 s (92 reads) after 70 s. By the code it can be ten minutes.
  This is not J21: nobody equivocates, no vote is split, and any one try would finish it.
- **Promise.** B11 and P8 ("A flag is no excuse"), D5 (30 s with a quorum), D109.
- **Cause.** Every locked opening counts as `Blocked` (`crates/validator-rules/src/replica/contests.rs:104`). So it is `Hopeless`, backs off up to `MAX_RETRY_FROZEN` (`finish/mod.rs:214`), and `Overdue::wake` passes it over.
  Reads wait for it only in the first second (`reads/waits.rs:202`), even if no quorum answered that try. With `rival`, the same hides a *payment* that all four certified and whose rival all four refused (13 s after an outage of 20 s, one run).
- **Control.** A payment in its place, with the same outage: the first read counts it.
- **The tester's idea for a fix.** Count a try only if a quorum answered it. Until one has refused an opening, treat it as any other lock.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1016_opening_is_never_hurried.py) shows it. CI does not play that.
