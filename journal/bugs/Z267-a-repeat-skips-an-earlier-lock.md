# Z267: A repeated payment does not send the lock before it, and stays pending

> 2027-01-03, `c5926e7`. **Fixed** on 2027-01-08.

## How it showed

An independent model found it while attacking the fix of [Z248](Z248-a-silent-gateway-made-a-wallet-forget-a-lock.md). A restored TypeScript wallet is shown two locks, and its call then runs out of time.
It is asked for the payment that the second lock holds, and says `pending` each time, though the fake gateway is healthy. After `sync()`, both settle, once each. No money is lost, and no answer is false.

The bug is older than that fix: it also shows if the time ends while the first lock is being sent. The fix adds a look that is cut short as a way in.
No real processes were run. Real validators may finish the first lock by themselves, as a quorum read does with those that its quorum holds.

## The cause

When `#pay`, in [`wallet.ts`](../../sdk/typescript/src/wallet.ts), found the payment in the outbox, it sent that transfer alone. Its slot cannot settle before the one before it, which nothing sent.

## The fix

If the claim for the slot before is pending too, `#pay` first catches up, as far as this payment's slot and no further.

That left two things. If the outbox lacked the claim for the slot before, as when a gateway showed only the second lock, the repeat still waited. And such a repeat needed a read, so it said `pending` if gateways served none.

Now a repeat sends its transfer at once, and catches up beside that whenever the slot before is not known to have settled. Whichever ends first gives the answer: see `#attempt` in [`sender.ts`](../../sdk/typescript/src/sender.ts).

## Tests

In [`earlier-locks.test.ts`](../../sdk/typescript/test/earlier-locks.test.ts), "repeating a payment also sends the lock before it" fails without the fix. "a later lock that cannot settle does not hold up that payment" fails with its first version too.
"a repeat also sends an earlier lock that the wallet was never shown" was an expected failure until the second fix.

## The independent attack on the first fix

A second reviewing model ran 15 cases against a fake gateway, without the fix and with its first version: five locks, concurrent calls, several wallets on one store, beaten slots, a payment that another copy of the key had made, and stalled or silent gateways.
The fix added no double payment and no equivocation, and every call ended on time.

That version caught up on every claim. So a later lock that could not settle made a confirmed payment wait out its time, and say `pending`. The reviewing model added the limit, and ran the cases again.
The cost and what is left come from the same runs.

A third attacked the limit, with 160 random cases against the fake gateway, each without the fix and with its final form. They had two to five claims, with gaps, and slots that had settled or were beaten.
The ledger stalled before the payment's slot or after it, another copy of the key raced ahead, the store failed, or the gateway hid locks or receipts, or refused reads. One wallet repeated the payment, or two at once.

- None paid twice, signed a rival, gave another payment's receipt or overran its time. Unless its own slot was beaten, no repeat settled a later one. Once the fault ended, `sync()` and a repeat left the payment made exactly once.
- In 59 cases a repeat that had said `pending` now paid. In nine, one that had paid now said `pending`. All nine had reads refused, which is the cost above.
- Ten stayed `pending` with reads served and no stall. In nine the outbox lacked the slot before, and in one a still earlier lock, which the gateway hid.

The fix stays. No browser and no real processes were run.

Since [Z360](Z360-an-id-paid-in-two-lanes.md), a repeat with a reference waits for its read again, on a network that can thaw.
