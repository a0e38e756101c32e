# Z45: A paused wallet buys depth that another copy has bought

> 2027-01-02, `835f58a`. **Fixed.**

## How it showed
A wallet read its stake, and was paused. Another copy of the key bought depth. The first woke, and paid the old price too. In TypeScript, a depth that costs 300 cost 500, and a stake is gone for good.

## The cause
Both SDKs read the stake first, and chose the slot afterwards. So they caught up past the other copy's purchase, and never looked at it.

## The fix
The slot is now chosen before the read that counts. TypeScript reads the stake again just before it claims the slot, and starts again if the depth has grown.
Rust syncs before it reads the stake, and signs nothing if the outbox has since moved past a transfer from elsewhere. It then says `unsure`, or `beaten`, and is safe to repeat.

Under the outbox's lock, Rust also looks for a purchase that another process in the same folder has signed since the read, and starts again if there is one. In TypeScript, that process's claim takes the slot, with the same effect.

## What it cost
One more quorum read for a purchase.

## Tests
`wherever_a_purchase_of_depth_is_paused_it_does_not_repeat_another_copys`, in `client/tests/sdk/wallet.rs`, and "a purchase of depth that was paused…", in `live/network.test.ts`. Both SDKs paid twice before the fix.

## The independent attack
Two processes that shared one Rust folder, and bought different depths, each paid their own price. `two_processes_in_one_folder_buy_no_depth_twice`, in `client/tests/sdk/copies.rs`, failed before that was mended.
Three TypeScript wallets that shared a store, and bought different depths at once, paid only what was lacking.
