# Z248: A silent gateway made a restored wallet forget a lock that another had shown

> 2027-01-03, `402e63b`. **Fixed:** see [the last section](#the-second-fix).

## How it showed

An independent model found it in the fix of [Z186](Z186-a-lock-that-one-validator-holds.md). A new folder with a short timeout asks an honest gateway and a silent one for its locks, and runs out of time.
Its next call, through a gateway that does not show the lock, signs a rival.

By reading, one `lantern pay` after a restore is enough. It gives the gateways a third of its timeout, and then goes to the validators whatever came of that. Its own question to them may miss the lock.

## The cause

Since that fix, each gateway has at least 2 s to answer. If the call's time ended first, both SDKs dropped every answer, even those that had come. With `--timeout 6` or less, one silent gateway could always bring that about.
The Rust wallet also dropped them if the time ended in the read that follows the look.

## The fix

The call still fails, and signs nothing. But the wallet takes the locks that were shown into its outbox straight after the look, whole or not. The next call finishes them.
That is `catch_up` in [`sync.rs`](../../crates/client/src/wallet/sync.rs), and `#adopt` in [`wallet.ts`](../../sdk/typescript/src/wallet.ts).

## What is left

The Rust wallet keeps only the locks that follow on, with no gap, from the read before the look. If a slot settles between that read and the look, the locks after it seem to lie past a gap.
They are taken in after the next read, and so are forgotten if the time ends first. That does harm only if the next look misses them, in one of the ways that Z186 leaves open.

No fix was built for this route. The Rust outbox sends its pending rows in order, and a row past a true gap would hold up every payment. TypeScript keeps such locks, since it looks only at the claim for the next slot.

## What it cost

One more write to the outbox in Rust, when a look shows locks. A `finish` that fails in this way now says `pending`, where it said `unanswered`.
So does TypeScript's `pay`, where it said `unreachable`, if the lock is that very payment. `Client.locks` has a third, optional argument.
The wait of [Z267](Z267-a-repeat-skips-an-earlier-lock.md) could then also follow a look that is cut short. It is now mended for locks that were shown.

## Tests

`a_silent_gateway_does_not_make_a_wallet_forget_a_lock_that_another_showed` and `nor_does_a_read_that_outlasts_the_call`, in `client/tests/sdk/wallet.rs`, and "keep a lock that was shown before a silent gateway used up the time", in TypeScript's `timeouts.test.ts`. Each signed a rival without its fix.
`nor_if_the_slot_before_the_lock_has_only_just_settled` is expected to fail.

## The independent attack

An independent model ran both SDKs against their fake gateways, and found that the first fix missed TypeScript, and the read after the look.

That fix itself did no harm. A Rust wallet took in a lock from a look that was cut short, and was then asked for the very payment that the lock held, with a stamp and without. None of these paid twice, or gave another transfer's receipt:

| Meanwhile, the lock | The wallet |
|---|---|
| stayed open, settled, or settled and was pruned | gave its receipt, or with no stamp said that it looked paid |
| was beaten | paid once, in the next slot |
| was beaten, and paid in a later slot | refused, for a transfer that it could not see |
| was beaten, and the winner's receipt was pruned | signed nothing, and did not call it confirmed |

A lock with a forged signature was not taken in. No real processes were run.

A second reviewing model attacked the Rust fix for the read, and found the route that is left. A wallet took in a lock, ran out of time, and was asked for the same amount to the same recipient. The lock stayed open, settled or was beaten, with its receipt kept or pruned.
Unless told that it was not paid before, the wallet paid only when a receipt showed the lock beaten. Ten such cases with no timeout gave the same answers with the fix and without.

That reviewing model wrote the TypeScript fix. A third attacked it with 35 cases, each with the fix and without, against fake gateways and a store in a folder. In none did the wallet pay twice, sign a rival or give another payment's receipt.

| The case | With the fix |
|---|---|
| The store fails before a lock's claim, after it, or at the second of two | The call fails and sends nothing. Once the store works, and the lock is shown again, each payment is made once. |
| Three wallets share one store, and two of them run out of time | Each payment is made once. |
| The lock is the very payment, with a reference, and stays open or settles | It gives that receipt, or `receipt_expired` if that is pruned. |
| That lock is beaten | It says `beaten`, and a repeat pays once. If a later slot paid it, it gives that receipt. If the winner's receipt is pruned, it says `receipt_expired`. |
| A gateway shows a lock that is old, forged, malformed or another account's | It is not taken in, and the next call pays. |
| A true lock lies past a gap | It is kept, and holds up no other payment. |
| Two locks are shown, and the payment is the second | Repeats say `pending` until `sync()` is called. |

The last is [Z267](Z267-a-repeat-skips-an-earlier-lock.md), an older bug to which this fix added a way in. That case has since been mended. The fix stays, since a frozen account is worse. No browser and no real processes were run.

## The second fix

2027-01-08. The outbox now stores every transfer that it is shown in a table apart from its send queue, so one past a gap holds up nothing. It queues each when its turn comes, and the transaction that signs refuses a slot that has one.
The last test passes, as `a_wallet_remembers_a_lock_whose_slot_follows_one_that_has_only_just_settled`.
