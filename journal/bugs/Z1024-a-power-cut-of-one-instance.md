# Z1024: A power cut of one instance halts the whole treasury, though PostgreSQL ran on

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** One of two instances lost power while it took invoices. When it was back it halted both, though PostgreSQL had run on.

**Cause.** A write commits before it is logged, and the log was judged by its length from before that entry was put back.

**Fix.** That of Z1032. The tester's script no longer showed it, in one run.

**Cost.** None.

**Test.** `a_power_cut_before_an_entry_spoils_no_earlier_backup`, in [`restores.rs`](../../crates/merchant/tests/service/restores.rs).
