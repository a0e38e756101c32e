# Z360: An id can be paid in a closed lane and in the new one

> 2027-01-08, `0015eb48`. **Open.** Its two simplest forms are [mended](../incidents/attacking-the-wallets-thaw.md#what-broke).

## How it showed

One device queues 20, and behind it 15 for the id `rent`. The 20 deadlocks with a rival of 100. A second device thaws, and pays `rent` in the new lane, since no validator has locked the first.
The 20 then wins, which leaves the closed lane 80. Whoever kept the first `rent` sends it before a refund takes that slot, and both are paid.

## The cause

Within one lane, a hidden transfer and its replacement compete for a slot. Across lanes they do not, and a wallet can doubt only what it is shown.

By reading, three more ways lead there. Every gateway may hide one of three rivals, or show a wallet the other rival only after it has signed a refund.
A thaw may fall between a wallet's read and its send, as during a long payout. And a TypeScript repeat is sent beside its read, [so that it needs none](Z267-a-repeat-skips-an-earlier-lock.md#the-fix), though it is then a third rival for a contested slot.
In each, all that is paid twice fits within what the lane holds.

## What would mend it

Doubt every new id whose amount a closed lane could pay. A true deadlock never ends, so that account would need `--not-paid-before` for ever, and users would learn to add it always. This was not built.

## Tests

`an_id_that_a_gateway_kept_from_a_closed_lane_is_paid_once`, in [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs), is expected to fail.
