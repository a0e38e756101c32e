# Z1040: after a lost machine, `merchant init` and the runbook paid every withdrawal again

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The books, the send log and the settings were lost. The operator ran `init` and repeated three requests, as the guide says. All three were paid again, with no halt.

**Cause.** `init` set `opening_sequence` to the account's present one, and new books take all before that as known.

**Fix.** `init` skips the past only if no send log is left, and receipts show that no transfer had a reference, as all of a service's do. Otherwise the books open at genesis, and learn everything.
If the receipts cannot be had, it refuses until told. It also goes on with a table that has the account's log, where it used to refuse, which led operators to name the table by hand beside a wrong opening.

Two other cures were weighed. Looking for the prefix of payouts' ids misses a payout with its caller's own reference. Refusing every account that has sent anything stops a new one that has paid its stake.

**Cost.** An account that was used by hand needs `--first-service` if it sent references, over 64 runs, or anything whose receipt is gone.

**Test.** `a_new_init_after_a_lost_machine_pays_no_withdrawal_again`, and the two after it, in `crates/cli/tests/merchant/losses.rs`.
