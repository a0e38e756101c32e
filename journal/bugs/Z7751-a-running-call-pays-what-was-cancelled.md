# Z7751: A keyring's running call pays an id that `cancel` has just called cancelled

> 2027-01-10, `8526e44a`. Rank 1. **Fixed.**

**Found by** a model, as tester, on real processes. No release had it.

**How it showed.** `cancel("a")` said `cancelled`. A retry that had begun during it then paid the id, and so did a list that had begun 4 s before it.

**Cause.** A call knew of a call-off only if it had itself seen the payment pending. One that queued behind the cancel found no row.

**Fix.** The keyring numbers its answers of `cancelled`, and notes each before it gives up the account's turn. A call, or a whole list, takes the count as it begins, and ends as `beaten` for an id that is cancelled later.
Memory is enough, since one process has the folder. The twins are [Z7800](Z7800-a-wallets-list-pays-what-was-cancelled.md) and [Z7801](Z7801-typescript-pays-during-a-cancel.md).

**Cost.** An id and three numbers in memory for each cancel.

**Test.** `a_keyrings_calls_that_began_before_the_answer_do_not_pay`, in `crates/client/tests/sdk/cancelled.rs`.
