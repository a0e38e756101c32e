# Z5213: `lantern pay --reference`, repeated, pays twice

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** three models, as testers. It is also Z5008 and Z5303.

**How it showed.** The same command ran twice, and the shop got 10.00 for an order of 5.00. The guide said once.

**Cause.** The command took an order's key from a link alone.

**Fix.** It makes the key from the recipient, the amount and the reference that it has agreed on, unless the link is a deposit link. A link with no reference names no order, and the guide now says so.

**Cost.** A script that pays one reference the same amount again on purpose needs an `--id` and `--not-paid-before`, or a deposit link.

**Test.** `a_reference_with_no_id_is_paid_once_even_after_a_restore`, in `cli/tests/payouts.rs`.
