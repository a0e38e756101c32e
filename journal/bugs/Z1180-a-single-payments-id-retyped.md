# Z1180: `lantern pay` paid again for an id in another case

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `--id Rent` and then `--id rent` paid twice. It was found while looking for Y6's twins.

**Cause.** Only payouts compared spellings.

**Fix.** The command needs its user's word if the same recipient was paid the same amount under another spelling. After a restore, a long id is tried only in lower and upper case. The SDKs' ids are made by programs, and stay exact.

**Cost.** One scan of the outbox for each new id.

**Test.** `a_single_payments_id_that_is_retyped_needs_its_payers_word`, in `crates/cli/tests/payouts.rs`.
