# Z668: A short receipt can outlive every copy of its certificate

> 2027-01-08, `031a41dc`. **Fixed.**

## How it showed

Of four, the payer splits the votes, and keeps a certificate. Validator 0 is shown it while cut off, settles it, gives its share, and loses its disk. It recovers from peers that never heard of it. Validator 1 then does the same. With the liar's share that is a short receipt, and only one disk was ever lost at a time. Following feeds does not help, since no feed has it. Among 100 it takes 34 such losses.

## The fix

A share signs a date, which the gateway chooses, and the rules pass it through `check_may_vote`. A recovery's fence is at or past every date that it has forgotten. Of its `2f + 1` reporters one is an honest signer,
which signed before it fenced, so its feed has the transfer. It costs 8 bytes, and no record, constant or round trip.

| Option | Why not |
|---|---|
| Fence on `issued`, which a share already signs | Any validator can raise a fence, so a liar could stop every receipt from being shortened once it was a few seconds old. |
| Put the date in place of `issued` | The merchant service judges by `issued` whether a payment was in time. |
| Each validator signs a coarse date from its own clock | Shares near a boundary would not add up, and a liar's fence would close the current period. |
| A share leaves once a quorum is known to hold the transfer | It takes another round, and those words outlive their disks too, unless they are dated. |

A request must now reach a quorum's rules within `skew_ms` and `delay_ms` of its date, if a liar keeps raising fences, as a batch must. Otherwise the client asks again.

## Tests

`a_short_receipt_settles_though_its_signers_lose_their_disks_in_turn` plays the same losses, and finds that nobody adds to either share. It then gathers a quorum, loses both disks again, and sees the money arrive.
The simulator has no BLS, so it uses the answer on which a share leaves. The planted bug is `a-share-is-not-fenced`, and the model is [`shares.rs`](../../crates/model/src/shares.rs).
Among four every honest peer reports, so the model cannot show that a validator needs its own fence.
