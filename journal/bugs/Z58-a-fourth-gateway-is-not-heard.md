# Z58: Three gateways can hide a payment from a busy shop, beside an honest fourth

> 2027-01-02, `5f70f71`. **Fixed.**

## How it showed
A shop that is paid without a pause listed four gateways. Three left a payment out, and admitted no gap. Its invoice expired, though it was paid in time. The guide called this a limit (W20).

## The cause
Only three feeds were followed, and the other gateways were searched only when a quorum's sum showed a shortfall. New payments hide that.

## The fix
Every listed gateway is followed. If all of them lie, and the first indexer too, such a shop can still be misled: [Z194](Z194-every-gateway-hides-a-payment.md).

## What it cost
Each receipt is verified once for each gateway, where it was at most three times. Any listed gateway can have a busy shop hold its unpaid invoices, by hanging up. Nothing changes with three gateways or fewer.

Two services followed one account side by side, on a busy machine with four validators (`8379158`). One listed three gateways, and the other eight. For 10,000 payments in bulk they used 1.4 s and 2.6 s of processor time (the mean of two runs),
and for 100 single payments 0.6 s and 1.0 s. Their memory peaked at 201 and 259 MiB.

## Tests
`one_honest_gateway_of_four_shows_a_busy_shop_its_payment`, in `crates/merchant/tests/service/missing.rs`, failed with only three followed.

## The independent attack
By reading only. A gateway that keeps hanging up costs a write each time, and keeps the books in doubt, which holds invoices and expires none. Each feed has one gateway, so the service never stores one of the [lists of cursors](Z48-a-stored-cursor-hides-a-payment.md). If the gateways are reordered, one may resume from another's cursor, but each start puts the books in doubt until a quorum's sum agrees. Many such gateways at once were not run.
