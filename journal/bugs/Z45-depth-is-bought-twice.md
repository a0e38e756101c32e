# Z45: A paused wallet buys depth that another copy has bought

> 2027-01-02, `9a3200f`. **Fixed.**

## How it showed
A wallet read its stake, and was paused. Another copy of the key bought depth. The first woke, and paid the old price too. In TypeScript, a depth that costs 300 cost 500, and a stake is gone for good.

## The cause
Both SDKs read the stake first, and chose the slot afterwards. So they caught up past the other copy's purchase, and never looked at it.

## The fix
The slot is now chosen before the read that counts. TypeScript reads the stake again just before it claims the slot, and starts again if the depth has grown.
Rust syncs before it reads the stake, and signs nothing if the outbox has since moved past a transfer from elsewhere. It then says `unsure`, or `beaten`, and is safe to repeat.

That is about another copy. By reading, two processes that share one Rust folder, and buy different depths at the same moment, can still each pay their own price.

## What it cost
One more quorum read for a purchase.

## Tests
`wherever_a_purchase_of_depth_is_paused_it_does_not_repeat_another_copys`, in `client/tests/sdk/wallet.rs`, and "a purchase of depth that was paused…", in `live/network.test.ts`. Both SDKs paid twice before the fix.
