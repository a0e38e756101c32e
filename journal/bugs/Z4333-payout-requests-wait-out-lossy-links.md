# Z4333: Requests for payouts went unanswered while links lost packets

> 2027-01-10, `9c5cc362`. Rank 3. **Fixed.** No answer was wrong.

**Found by** a model, in [the outside check](../runs/checking-9c5cc362.md), with `-upgrade-from` and seed 43309.

**How it showed.** In the act `lossy`, three requests for payouts were repeated from 335 s until 380 s, when the act ended. That is up to 31.4 s with a quorum, where `D68/unanswered` allows 30.
No payment or read of that run took over 16 s. In both plain runs, the slowest request to the shop took about 30 s too.

**Cause.** The check gives each try 4 s. While reads were slow, a request waited 1.5 s for a shared read of its recipient, and then 3 s for one of its own, before it was taken unread. A try that is given up leaves nothing behind, so none got through until reads were quick again.
This was found by reading, and shown with a gateway that holds its reads. That seed was not run again.

**Fix.** Both reads share the 3 s, unless a batch has over 128 recipients that must be read alone.
To finish a request whose caller has gone was weighed. It would take a payout seconds after a caller had looked for it and got 404.

**Cost.** After a slow shared read, a frozen recipient may be noticed only after the answer. The payout is not signed until then.

**Test.** `a_caller_who_gives_each_try_four_seconds_gets_through_while_reads_are_slow`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs). Without the fix, none of its 30 tries was answered.
