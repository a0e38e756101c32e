# Besieging checkpoints

> 2027-01-10, `bea2f6a2`. **A record.**

The tester was a model that wrote none of [small proofs](../decisions/small-proofs.md) or [outlasting](../decisions/outlasting.md). It had about half an hour, on a machine that was overloaded five to ten times, so nothing was timed.
**It found one loss of receipts, a way round the shunning, and a way to frame honest seats.** It found no way to lose a transfer, a lock or a floor, nor to make a read stale.

| Find | Status |
|---|---|
| [Z4350](../bugs/Z4350-an-archive-thins-away-receipts.md): an archive thins away the receipts that it was missing | Fixed |
| [Z4351](../bugs/Z4351-a-shunned-liar-comes-back-as-a-stranger.md): a shunned liar stops checkpoints as a stranger | Fixed, at a cost to unlisted gateways |
| [Z4352](../bugs/Z4352-a-liar-frames-an-honest-seat.md): a liar frames honest seats, and shunning those stops reads | Open |
| [Z4353](../bugs/Z4353-a-lowered-meter-starves-deliveries.md): the lowered meter starves deliveries | Open |
| [Z4354](../bugs/Z4354-forged-splices-hold-up-an-import.md): forged splices hold up an import | Open |

None was tried on real processes, and each in the simulator among four validators only, but for the last, which needs none.

## What held when it was run

| Attack | What came of it |
|---|---|
| No liar: the proposer alone gets the first certificates of 6,144 small batches, before each cut | `....`, with a twentieth of a core |
| Meters that are used up, beside a stuck payment and a lost disk | The payment was finished, and the validator recovered. A first draft of this test failed, since its one flood was paid off before the end. It now floods throughout |
| 500 new receipts a second through a gateway, at the default meter | A merchant's receipt got in within four tries. That is one schedule, and by arithmetic each try has an even chance |
| Storms with no checkpoint, 60 new seeds each: new keys; those with anchors and reboots; the switch to version 2; lanes with takeovers; rosters with reboots | All 300 passed, with the fixes. In each kind, validators started from private snapshots, and matched a whole replay |
| Real processes of 0.2.0 and this build: two and two, then one and two, then two and one, with a gateway and a wallet of 0.2.0 | All 390 payments were confirmed, and ten checkpoints made, at least three in each part. A validator of 0.2.0 came back and caught up. There was no attack, and this was before the fixes |

## What held when it was read

- **A real id, listed with a settled slot,** is passed over in the liar's feed alone. The slot only changes what a signer undoes for that liar's cut.
- **A thinned batch** is logged as a receipt for each run with an unsettled transfer that is not parked, and a receipt holds its run. So shops, indexers and vaults get each transfer from some entry. Only the archive's list assumed more.
- **A private snapshot** goes with any cut of the log or change of the checkpoint, and its seal binds it to one log. Jobs run in order, so it cannot outlive a checkpoint that is adopted meanwhile. Installing skips to it only after both states are compared.
- **A splice that is forged, or whose parcel is missing,** brings nothing that does not verify. The parcel counts as damaged, and is read again. A receipt's last block shares a table with batches' headers, but to make the two equal takes a hash's preimage.

## The cheapest attack that is left

With no liar it found none. With one it is still [L2](../bugs/L2-spoiled-turns.md), as [the known issues](../../docs/known-issues.md) say. They were wrong that shunning ends it, until the fix of Z4351. A liar's best move is now Z4352, so that it is not the one who is shunned.

## Suspected, and not tested

- The meter is charged afterwards, and one padded batch can be thinned to hundreds of receipts. So one delivery can pass even a lowered meter by that much, and then shut it for minutes.
- A restart used to cure a damaged record, by a recovery. If that lies before a private snapshot, the feed goes on listing an entry that it cannot serve, until a checkpoint. A follower that gets the same entry from no other peer cannot pass it.
- If only `f + 1` validators answer `lantern status --checkpoints`, each of those seems never to have signed a state. That was seen in the mixed network, and could mislead at step 4 of the runbook.
- The daily checkpoint was only read. So were a restored store and a cut log beside a private snapshot on real processes.
