# Z1052: After `--accept-loss`, an indexer drops a confirmed payment in silence, and later reports damage again and again

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The runbook for lost disks gives up a payment, and its slot is used again. The indexer takes the new receipt for a repeat. The payee's statement is 200 without the 6.00 that a quorum shows, and the status says complete.
At a later checkpoint (`MODE=later`) it says "the stored debits differ". It checks, finds every row sound, and says so again. Statements get 503. The runbook does not mention indexers, though they hold the very receipts that were lost.

**Promise.** D71, D95, N119, D117. W39 admits the second spending, but no wrong answer about it.

**Cause.** The intake knows a transfer by its slot alone (crates/indexer/src/ledger.rs:221), and nothing can choose between two sound receipts.

Control: the old receipt is delivered first.

**The tester's idea for a fix.** Raise an alarm at a rival receipt. Add a step, or a command, that delivers an indexer's receipts before payments resume.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1052_indexer_after_accepted_loss.py) shows it.
