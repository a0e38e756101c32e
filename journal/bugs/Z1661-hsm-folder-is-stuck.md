# Z1661: after the upgrade, a paid row with no seal stopped an HSM's folder

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** An earlier build paid, and lost the answer. After one more `pay`, every command said that the key never signed that payment.

**Cause.** The wallet learns what took a settled slot by sending its row, and this one could not be signed.

**Fix.** It fetches the receipt of such a slot. It stores no payment behind an unsettled row with no seal, and no longer says "never signed".

**Cost.** One read and one fetch for each such row.

**Test.** `a_row_with_no_seal_stops_new_payments_only_until_its_slot_is_decided`, in `crates/client/tests/sdk/signers.rs`.
