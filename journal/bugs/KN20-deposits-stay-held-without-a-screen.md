# KN20: Deposits stay held once the screen is removed

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, in the first release of the screen.

**How it showed.** After `[screen]` was removed, deposits stayed uncredited, and nothing listed them.

**The cause.** Those that waited were [stranded](Z5617-deposits-are-stranded-when-the-screen-goes.md). Those that were refused [looked like stray money](Z5910-the-dashboard-hides-held-deposits.md).

**The fix.** What waited is credited. What was refused stays `held` on purpose, since a no is a stored fact, and lost settings must not undo it. It is listed, counted in a gauge, and can be released with no screen.

**What it cost.** Nothing.

**Its test** is `once_the_screen_is_removed_what_waited_goes_on_and_what_was_held_can_be_released`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
