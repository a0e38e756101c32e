# Z1032: after a power cut, restoring the database halted for a lost log that was whole

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The power was cut under load. A later restore of an earlier backup brought everything back, yet halted, and unknown ids got `may_be_forgotten` for good.

**Cause.** A write commits before it is logged. The next start put that entry back, but judged the log by its length from before, and noted a gap. Z1024 has the same cause.

**Fix.** A log that lacked only the entry that the books put back counts as having had it.

**Cost.** None.

**Test.** `a_power_cut_before_an_entry_spoils_no_earlier_backup`, in `crates/merchant/tests/service/restores.rs`.
