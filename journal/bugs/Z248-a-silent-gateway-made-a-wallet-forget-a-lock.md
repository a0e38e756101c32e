# Z248: A silent gateway made a restored wallet forget a lock that another had shown

> 2027-01-03, `14838ae`. **Partly fixed.**

## How it showed

An independent reviewer found it in the fix of [Z186](Z186-a-lock-that-one-validator-holds.md). A new folder with a short timeout asks an honest gateway and a silent one for its locks, and runs out of time.
Its next call, through a gateway that does not show the lock, signs a rival.

By reading, one `lantern pay` after a restore is enough. It gives the gateways a third of its timeout, and then goes to the validators whatever came of that. Its own question to them may miss the lock.

## The cause

Since that fix, each gateway has at least 2 s to answer. If the call's time ended first, the Rust wallet dropped every answer, even those that had come. With `--timeout 6` or less, one silent gateway could always bring that about.

## The fix

The call still fails, and signs nothing. But it first takes into its outbox the locks that were shown (`catch_up`, in [`sync.rs`](../../crates/client/src/wallet/sync.rs)). The next call finishes them.

## What is left

Two routes still forget a lock. Each does harm only if the next look misses that lock, in one of the ways that Z186 leaves open.

- In Rust, the look ends in time, and the read that follows it does not. The locks are stored only after that read.
- The TypeScript SDK drops the answers of a look that is cut short. It never goes on without its gateways, so its next call asks them all again. But the one that showed the lock may no longer do so.

For Rust, a fix was built: `catch_up` stores the open locks straight after every look, and not only after one that is cut short. In one run of the `sdk` suite, that route's test signed no rival, and the other 72 passed.
It came too late to be attacked, and was not kept. No fix was tried for TypeScript.

## What it cost

Nothing that we measured. A `finish` that fails in this way now says `pending`, where it said `unanswered`.

## Tests

`a_silent_gateway_does_not_make_a_wallet_forget_a_lock_that_another_showed`, in `client/tests/sdk/wallet.rs`. Without the fix it signed a rival.
Expected to fail are `nor_does_a_read_that_outlasts_the_call`, beside it, and "keep a lock that was shown before a silent gateway used up the time", in TypeScript's `timeouts.test.ts`.

## The independent attack

An independent reviewer ran both SDKs against their fake gateways, and found the two routes that are left. In TypeScript, the next call finished the lock if it was shown again, and signed a rival if it was not.

The fix itself did no harm. A Rust wallet took in a lock from a look that was cut short, and was then asked for the very payment that the lock held, with a stamp and without. None of these paid twice, or gave another transfer's receipt:

| Meanwhile, the lock | The wallet |
|---|---|
| stayed open, settled, or settled and was pruned | gave its receipt, or with no stamp said that it looked paid |
| was beaten | paid once, in the next slot |
| was beaten, and paid in a later slot | refused, for a transfer that it could not see |
| was beaten, and the winner's receipt was pruned | signed nothing, and did not call it confirmed |

A lock with a forged signature was not taken in. No real processes were run.
