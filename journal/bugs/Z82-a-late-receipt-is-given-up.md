# Z82: A wallet gives up on a receipt that was only late

> 2027-01-02, `ff2e0be`. **Fixed.**

## How it showed
`a_run_that_settled_long_ago_does_not_stay_pending` failed in CI on a loaded machine, and in 4 runs of 5 on a starved core. The rows ended as `Settled`, with no receipts, though the gateway held those.
The attack on [Z43](Z43-a-call-outlasts-its-timeout.md) made that rarer, by fetching them sooner.

## The cause
Once a read had shown a run's slots settled, the wallet stopped waiting for their receipts when its time ran out, even if nobody had answered a request for them. A later `finish` found nothing pending, and never asked again. Only a repeat of the payment, or an indexer's history, did.

## The fix
The rows of a short list stay pending unless some gateway has answered the request for their receipts. One answer is enough, so a silent gateway cannot keep them pending.
A liar's answer counts too, and a single transfer or a long list still becomes `Settled` on the read alone. So `finish` also asks again for such receipts, from the newest back to the first that is still missing.

TypeScript has no twin: it stores no such fate, and asks again whenever it recalls or repeats a payment.

## What it cost
While a wallet has a row with no receipt, each `finish` makes one more request. Beside a silent gateway, that takes up to a third of the time that is left.

## Tests
`a_timeout_does_not_show_that_a_receipt_is_gone` and `finishing_asks_again_for_receipts_that_nobody_showed`, in `client/tests/sdk/wallet.rs`, fail without the fix. `a_silent_gateway_does_not_keep_a_pruned_run_pending` guards the good path.
The test that first showed it is unchanged, and passed 10 runs of 10 on that starved core.

## The independent attack
Eleven mixes of gateways were run, with a timeout of 6 s. None gave a wrong fate.

- Beside one that answers reads and hangs on receipts, an honest one ended the rows in one `finish`, with or without their receipts.
- A lying "not found" lost to an honest gateway that took 1 s or 3 s. Where it had been believed, the next `finish` showed the rows beaten: `a_liar_that_denies_a_receipt_cannot_hide_that_a_row_was_beaten`.
- Rows stay pending for as long as every gateway hangs on receipts, or takes over two thirds of the timeout. The next `finish` through a sound one ended them.
- `finish` asks again for only a third of its time. So once a row was `Settled`, a receipt that took half the timeout was not fetched. That needs a longer timeout.

TypeScript was run against a gateway that hangs, and one that denies. It says `receipt_expired`, whose words are true of a late receipt too, and a repeat beside a slow honest gateway got the receipt and paid nothing more.

A second reviewing model found that `lantern finish` did not report what it learnt by asking again ([Z120](Z120-finish-hides-a-beaten-payment.md)), and that TypeScript did not use a receipt that came late in an indexer's page ([Z121](Z121-a-payment-is-listed-twice.md)).
