# H8: A paid payout for stake, if repeated after a thaw, gets 400 `invalid`

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A payout to `stake_address` was confirmed, and a lane opened. The same request then got "This cannot be paid".

**Cause.** A repeat's recipient was checked against the present lane's stake. The fix for Z1084 let lane 0's address pass, which is all that the script tried. A later lane's still failed.

**Fix.** A request whose id the books have skips that check, and they answer it. It costs one query for a payout to a stake.

**Test.** `a_payout_for_stake_can_be_repeated_after_its_lane_has_closed`, in [`thaws.rs`](../../crates/merchant/tests/service/thaws.rs).
