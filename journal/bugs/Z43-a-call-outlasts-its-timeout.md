# Z43: A wallet's call can outlast its timeout

> 2027-01-02, `835f58a`. **Fixed.**

## How it showed
With a timeout of 9 s, and a silent gateway that was given all the time allowed, `Wallet::pay` had not ended after 10 s. In TypeScript, calls that were made together each began their timeout only when the one before had ended.

## The cause
The timeout bounded each request. A payment makes several in turn: reads, a look at the history, and the transfer.

## The fix
In both SDKs, a call's requests share one timeout. So do those of `lantern pay`, `finish`, `stake`, `balance` and a short `payout`, less the time spent on a passphrase or a question.
A deadline alone would bring back [C11](C11-silent-gateways.md), so gateways are asked sooner. After a third of the call's time every read goes to all of them at once, and after two thirds so does the transfer. A wait for a gateway or an indexer that may have nothing takes only a part of what is left.

Nothing is cancelled from outside. The request that runs out of time fails in its usual way, so a signed payment is `pending`, and an unsigned one is `unanswered`, `unreachable`, `blocked` or `unsure`. What was learnt is stored, and the next call goes on from there.

No fixed time suits work of any length. So for a list of over 16 payments, `Client::pay_all`, `history` and `prune`, the timeout still bounds each request, and they go on while they make progress. The wait for a stalled disk, or for another process's lock on the outbox, is not bounded by it.

## What it cost
A payment that comes after a long history or a long backlog may need several calls, where one call took longer. On a slow network, late reads go to every gateway. A wallet that catches up waits at most a quarter of the timeout for each gateway to show what it holds.

## Tests
`a_payment_ends_by_its_timeout`, in `client/tests/sdk/wallet.rs`, and three tests in `timeouts.test.ts`, failed before the fix. `client/tests/sdk/timeouts.rs` shows that seven silent gateways leave time to pay, and what a call says when its time is up.

## The independent attack
A command made several reads in a row, which no longer fitted in its time on a slow network ([Z85](Z85-slow-wallets-on-a-starved-machine.md)).

A gateway held a short list whose slots had already settled. The send then used the whole timeout, and left none to fetch the receipts, so `finish` ended without them. `a_run_that_settled_long_ago_does_not_stay_pending` failed that way in three runs of four, on a loaded machine.
The receipts are now fetched as soon as a read shows the slots settled.

In 84 further trials, four gateways each went silent after 0 to 15 requests of a payment or a short list. With a fifth that was honest, every call paid. Without it, every call ended in time, and said `pending` exactly if a row was.
