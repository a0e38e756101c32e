# Z360: An id could be paid in a closed lane and in the new one

> 2027-01-08, `0015eb48`. **Fixed.**

## How it showed

One device queues 20, and behind it 15 for the id `rent`. The 20 deadlocks with a rival of 100. A second device thaws, and pays `rent` in the new lane, since no validator has locked the first.
The 20 then wins, which leaves the closed lane 80. Whoever kept the first `rent` sends it before a refund takes that slot, and both are paid.

## The cause

Within one lane, a hidden transfer and its replacement compete for a slot. Across lanes they do not, and a wallet can doubt only what it is shown.

By reading, three more ways lead there. Every gateway may hide one of three rivals, or show a wallet the other rival only after it has signed a refund.
A thaw may fall between a wallet's read and its send, as during a long payout. And a TypeScript repeat is sent beside its read, [so that it needs none](Z267-a-repeat-skips-an-earlier-lock.md#the-fix), though it is then a third rival for a contested slot.
In each, all that is paid twice fits within what the lane holds.

## The fix

Its exception for dated ids was unsound, and [has been removed](../decisions/ids-across-lanes.md), with the tests of dates.

All four ways end alike: one device signs an id in the new lane while the closed lane can afford it. So that step is now refused, whatever gateways show ([`ids.rs`](../../crates/wallet-rules/src/ids.rs)). No validator's rule changes.

A true deadlock never ends, so by itself that would need `--not-paid-before` for every small invoice, for ever. But an id that was made after the lane closed cannot be in it.
A reference has 16 bytes, which is just a version 7 UUID, and the merchant service now makes those. A wallet notes when it first read a lane closed, and pays whatever is dated a minute later.

On a network that can thaw, a TypeScript repeat of an order now reads before it sends, as Rust's does. That matters only if the user has had the order paid again.

## The options that lost

These were weighed by argument, and not built.

| Option | Why it lost |
|---|---|
| Fill the slots behind the contest | A validator that has locked the heavier rival can fund nothing behind it, so no quorum locks the filler. It does nothing about a third rival. |
| Validators lock no new payment in a closed lane | One that was away could no longer finish a held payment. A wallet would also need a quorum's signed list of locks, which no read gives. |
| A date in the link, or in the shop's answer | The same order could come with two dates. A date inside the reference cannot change, and needs no new format. |
| Take the closing time from the opening's receipt | A gateway chooses a batch's time, and may choose an early one. |
| Put the time in the opening | Two devices would sign rival openings. |

## What it costs

While a lane holds money, the user's word is needed for an undated id that the lane can afford, and for an order that was made before the folder had known of the closing for a minute. So it is for the first order of a device that has slept through the thaw.
An invoice's id has 74 random bits, where it had 128, and shows when it was made.

## What it rests on

- The clock that dates an id is at most a minute ahead of the wallet's.
- A read that begins after a wallet has seen a lane closed shows it closed too.
- A random reference does not pass for a later date. A day after the closing, about one in 200 million does.

## Tests

In [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs): `an_id_that_a_gateway_kept_from_a_closed_lane_is_paid_once`, `an_id_that_is_a_third_rival_is_paid_once`, `an_id_behind_the_rival_of_a_refund_is_paid_once`,
and `beside_a_deadlock_only_an_old_id_that_the_lane_can_afford_needs_consent`. TypeScript's are the last two in [`closed-lanes.test.ts`](../../sdk/typescript/test/closed-lanes.test.ts). Both SDKs give the recorded `hidden_ids` and `dates`.

## The independent attack

[It found](../incidents/attacking-spells-merges-and-dates.md) Z491 and Z493, which are fixed, and [Z490](Z490-an-id-that-is-dated-ahead.md), which is open.
