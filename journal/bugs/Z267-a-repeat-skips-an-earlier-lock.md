# Z267: A repeated payment does not send the lock before it, and stays pending

> 2027-01-03, `272b8e7`. **Open.**

## How it showed

An independent reviewer found it while attacking the fix of [Z248](Z248-a-silent-gateway-made-a-wallet-forget-a-lock.md). A restored TypeScript wallet is shown two locks, and its call then runs out of time.
It is asked for the payment that the second lock holds, and says `pending` each time, though the fake gateway is healthy. After `sync()`, both settle, once each. No money is lost, and no answer is false.

The bug is older than that fix: it also shows if the time ends while the first lock is being sent. The fix adds a look that is cut short as a way in.
No real processes were run. Real validators may finish the first lock by themselves, as a quorum read does with those that its quorum holds.

## The cause

When `#pay`, in [`wallet.ts`](../../sdk/typescript/src/wallet.ts), finds the payment in the outbox, it sends that transfer alone. Its slot cannot settle before the one before it, which nothing sends.

## The fix

None is kept. One was built: `#pay` first catches up if the claim for the slot before is pending too. Both ways in then paid once, at the first repeat, and the tests of wallets, repeats, timeouts and late receipts passed in one run.
It changes how a pending payment is repeated, and came too late to be attacked.

Call `sync()` at start, as the SDK's README says, and after a `pending`.

## What it cost

Nothing.

## Tests

"repeating a payment also sends the lock before it", in [`earlier-locks.test.ts`](../../sdk/typescript/test/earlier-locks.test.ts), is expected to fail. It also checks that `sync()` ends the wait.

## The independent attack

There is no fix to attack.
