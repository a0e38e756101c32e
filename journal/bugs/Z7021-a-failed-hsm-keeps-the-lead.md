# Z7021: A shop's instance whose HSM has failed keeps the lead, so no payout goes

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester.

- **Shows**: two instances, each with its own SoftHSM token that has the key. The leader's token goes away. A withdrawal stays `signed` for all of 60 s, the leader stays, and its `/ready` is 200. Kill it, and the other pays in 4 s.
- **Cause**, as read: `heartbeat` in `merchant/src/treasury.rs` stands down for a lost gateway, quorum or send log, but not for a signer that fails.
- **What might mend it:** stop the heartbeat while the last signature has failed, and probe the signer meanwhile.

No fix has been tried. **The test** is [its script](../../check/open-bugs/shops/z7021_a_dead_hsm_keeps_the_lead.py), which is expected to show it.
