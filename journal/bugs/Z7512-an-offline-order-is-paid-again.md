# Z7512: After founding again, `lantern sign` pays an old order again

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7121](Z7121-what-a-new-founding-still-forgets.md).

**How it showed.** Another copy had paid a reference. On the new network `lantern pay` was unsure of it, but `draft`, `sign` and `finish` paid it again.

**The cause.** The offline wallet never asked whether it knows its past.

**The fix.** The wallet, the keyring and the offline wallet all ask `former::check_knows_past`. An offline folder never learns what took its slots, so its old outbox proves nothing. A draft with a reference needs the owner's file, or `--not-paid-before`.

The holders of a shared account sign through the same code, but always as with `--not-paid-before`. They check no reference on any network, which [Z7742](Z7742-holders-pay-an-old-order-again.md) has since changed for a network that was founded again.

**The cost.** On such a network, each offline folder is refused its first reference.

**The test** is `no_old_order_is_signed_offline_without_its_payers_word`, in `cli/tests/founded_again.rs`.
