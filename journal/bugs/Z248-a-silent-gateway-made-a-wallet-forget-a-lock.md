# Z248: A silent gateway made a restored wallet forget a lock that another had shown

> 2027-01-03, `f72f622`. **Fixed.**

## How it showed

An independent reviewer found it in the fix of [Z186](Z186-a-lock-that-one-validator-holds.md). A new folder with a short timeout asks an honest gateway and a silent one for its locks, and runs out of time.
Its next call, through a gateway that does not show the lock, signs a rival.

By reading, one `lantern pay` after a restore is enough. It gives the gateways a third of its timeout, and then goes to the validators whatever came of that. Its own question to them may miss the lock.

## The cause

Since that fix, each gateway has at least 2 s to answer. If the call's time ended first, the Rust wallet dropped every answer, even those that had come. With `--timeout 6` or less, one silent gateway could always bring that about.

## The fix

The call still fails, and signs nothing. But it first takes into its outbox the locks that were shown (`catch_up`, in [`sync.rs`](../../crates/client/src/wallet/sync.rs)). The next call finishes them.

The TypeScript SDK is unchanged. It also drops those answers, but it never goes on without its gateways, so its next call asks them all again.

## What it cost

Nothing that we measured. A `finish` that fails in this way now says `pending`, where it said `unanswered`.

## Tests

`a_silent_gateway_does_not_make_a_wallet_forget_a_lock_that_another_showed`, in `client/tests/sdk/wallet.rs`. Without the fix it signed a rival.

## The independent attack

Nobody has attacked it yet.
