# F9: With two payments pending, the wallet signs one that the account cannot afford

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** Two payments were pending, and another device spent 90.00 of 100.00. The folder then signed 50.00, which blocked the account.

**Cause.** A tally that was ahead of the read was trusted, though it counted a beaten row, and not its winner.

**Fix.** It is checked against the read's `debited` and the rows from its `next` on, and mended once two reads agree. Taking the greater of the two would have gone on refusing funded payments when the loser was the larger.

**Cost.** Each quorum read adds up the pending rows.

**Test.** `with_two_payments_pending_a_wallet_can_sign_just_what_is_left`, in `crates/client/tests/sdk/funds.rs`.
