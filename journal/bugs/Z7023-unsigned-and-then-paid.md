# Z7023: A keyring pays what it called unsigned, after a failed sync

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** One `fsync` failed. `pay` said that nothing was signed, and `find` agreed. After a kill, the next payment first sent it.

**Cause.** The failed commit was whole in SQLite's log. The open connection ignored it, and the next start recovered it.

**Fix.** The transaction after a failure always writes, and so overwrites that commit, before any caller hears what is stored. Until that succeeds `find` fails, and Python says that the payment may be signed.

**Cost.** One sync after each failure.

**Test.** `after_a_failure_even_a_question_is_answered_only_once_the_log_is_written`, in `client/src/keyring/store.rs`. It checks the write. Only the tester's script made a sync fail.
