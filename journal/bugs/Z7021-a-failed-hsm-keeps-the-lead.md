# Z7021: A shop's instance whose HSM has failed keeps the lead, so no payout goes

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester.

- **Shows**: two instances, each with its own SoftHSM token that has the key. The leader's token goes away. A withdrawal stays `signed` for all of 60 s, the leader stays, and its `/ready` is 200. Kill it, and the other pays in 4 s.
- **Cause:** the heartbeat stood down for a lost gateway, quorum or send log, but not for a signer that fails.

**The fix.** An instance keeps no heartbeat while its signer has failed on the last run (`treasury/signer.rs`). It asks for that same run again each second, so it learns of a repair with no signature on anything new. If every signer has failed, all lead, and all keep trying.

**What it cost.** Nothing while the signer works. One that hangs is noticed only when its call times out.

**Tested by** `an_instance_whose_signer_fails_gives_way_until_it_is_mended`, in [`signers.rs`](../../crates/merchant/tests/service/signers.rs), which failed without the fix.
