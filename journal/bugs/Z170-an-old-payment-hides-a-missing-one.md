# Z170: A payment from before the shop opened can hide a missing one

> 2027-01-02, `f38c1b5`. **Open.**

## How it showed
A shop opened with 50.00. An invoice was paid in time, and no feed had its receipt. Only then did a feed show the old payment of 50.00. The invoice expired, and was not held.

## The cause
A quorum read gives only a sum. The books take an old payment for a new one until they explain more than that sum, so it covers whatever is missing at that moment.
A feed usually shows old payments at the first start, before there is an invoice, and an indexer is asked only for those since `opened_at`.

## The fix
There is none. One was built and run, and is not in the code: a payment whose batch is dated before `opened_at` was counted as old at once. The invoice was then held, on both databases.
But `opened_at` comes from the clock of the machine that ran `init`. With it an hour ahead, a new payment of 3.00 was taken for old. The balance left it out, it was called missing, and `/health` failed. Nothing would lower that sum again.
A wrong clock is likelier than this bug. Nor would that rule cover the last minute before `init`, or a payment whose search was given up.

An independent reviewer asked whether the network's time would do. A quorum read carries none, so `init` would have to take a gateway's word. That was not built.
Instead the rule was built again, only for payments that name no invoice or deposit link, and given the exact time of the opening, which is the best that any source could give. On SQLite:

| A payment counts as old if it is dated | An old one, from a day before | An old one, from just before | A new one, dated 5 s before and certified after |
|---|---|---|---|
| Never, as in the code | The invoice expired | It expired | Counted rightly |
| Before the opening | It was held | It was held | **Called missing, and `/health` failed** |
| Over a minute before | It was held | **It expired** | Counted rightly |

Validators vote on a batch that is up to a minute old, so no date parts the old payments from the new, however right the clock. That takes a read that names payments, as in [Z194](Z194-every-gateway-hides-a-payment.md).
The last row would narrow the bug to that minute, if `init` had a time that it could trust. It was not kept, since `init` has none.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/missing.rs`, `an_old_payment_does_not_stand_in_for_a_missing_one` is expected to fail.

## The independent attack
There is no fix to attack. It was found by the attack on [Z117](Z117-an-opening-balance-counted-twice.md).
