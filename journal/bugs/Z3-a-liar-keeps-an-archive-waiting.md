# Z3: A liar can keep an archive behind for ten minutes, and payments with it

> 2027-01-02, `4ccbc0b`. **Open.**

## How it showed

In the simulator, an archive came back after its peers had pruned what it lacked. One of four validators sent pages of its log without end. After 30 s the archive was still behind, so it could not vote on the accounts that had paid meanwhile.
If the liar withholds its votes too, those payments have no quorum until the ten minutes are over.

## The cause

The fix for [K3](K3-every-indexer-is-down.md) makes an archive wait for any peer that may have its receipts, since its log takes none from before its checkpoint. The one honest peer that has them may be slow, and may first send much that is no news. A liar can look just the same.

## The fix

None was built. A shorter wait, or dropping a peer that brings no news, would lose receipts that an honest peer has, and a liar can make news by paying itself. To give up when votes are needed would let a liar cause that loss at will.
The real fix is to install at once and fetch the receipts afterwards, which needs a second log beside the store's.

K3's fix stays, since lost receipts are worse than a wait that ends. [Z2](Z2-an-archive-stays-behind.md) made it end. By reading, it also ends as soon as the operator blocks the liar.

## What it cost

Nothing.

## Tests

`a_liar_that_drips_its_log_to_an_archive_stops_no_payment`, in `sim/tests/installing.rs`, is expected to fail.

## The independent attack

Nobody has checked the argument.
