# Z6008: A restored keyring does not look for locks

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model that reviewed the code. Nobody had shown it.

**How it showed.** In the test, a lock that only a gateway's lookup shows met the restored keyring's first payment, and both were held.

**Cause.** Wallets ask every gateway once they see that the key was used elsewhere. The keyring had no such step.

**Fix.** `Rules::turn` says `Look` unless the account's last slot is this folder's own. For a first slot, the outbox notes which accounts had money when they were opened. What is shown for the next slot is finished first.

**Cost.** One request to each gateway and one more read, for each account's first payment after a restore, 64 at a time. A gateway that hangs makes each of those wait 2 to 5 s.

**Test.** `after_a_restore_it_finishes_a_lock_before_it_signs`, in `client/tests/sdk/keyrings.rs`.
