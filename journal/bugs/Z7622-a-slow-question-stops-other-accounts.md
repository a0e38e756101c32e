# Z7622: One deposit for which the hook times out stops other accounts' payments

> 2027-01-10, `7632d766`. Rank 2. **Fixed.**

**Found by** a model, as a tester.

**How it showed.** A keyring's hook raised after 10 s for one deposit. Another account had ample screened money, and got a deposit each second. Its payment failed after 30 s.

**Cause.** Every pass asked again about all that the hook had failed on, under one lock. And a payment waited for passes whenever its account had an unscreened deposit, though it needed none of it. [Z5606](Z5606-a-slow-hook-starves-a-keyring.md) had mended only a hook that fails at once.

**The fix.** Asking again has a lock of its own, and the stream turns to a new deposit as soon as one comes. A payment counts unscreened deposits as withheld, and screens them only if it needs them.

**What it cost.** A payment from an account with unscreened deposits reads up to 1,024 rows. The stream keeps its order, so new deposits still wait for the first answer about an earlier one.

**The tests** are `a_first_question_that_hangs_…` and `a_repeated_question_that_hangs_…`, in [`keyring.rs`](../../crates/cli/tests/keyring.rs).
