# Z3001, Z3002 and Z3401: After an outage, `cancel` never ends, or sends the payment

> 2027-01-10, `806db036`. Rank 1. **Fixed.**

## How it showed

Models found them, as testers. Validators were out of reach for 45 s as a payment left, and none held it afterwards.
`lantern cancel` then exited with 75 for ever, and the wallet could pay nobody (Z3001). TypeScript's `cancel` paid the expired link (Z3002), as did the browser wallet, and a second device that paid someone else (Z3401).

## The cause

Both sides took "a gateway shows it" for "the network holds it". Since [Z1062](Z1062-rival-after-a-partition.md) a gateway kept a transfer's slot with no end, and handed that transfer to every rival. A wallet finished whatever it was shown.

## The fix

Only validators know what they hold, and they finish it by themselves. [The decision](../decisions/validators-know-what-they-hold.md) has the options.

- A gateway sends a rival once a quorum has denied the slot's receipt. It hands out nothing that nobody waits for, and puts that in no new batch. A call-off takes its payment's place.
- A wallet never sends a payment that it has given up, in any lane, whoever shows it. It waits 2 s more for one that is shown, and then signs the call-off. Of rivals, every device sends the call-off first.

A batch that has left cannot be recalled, so a validator may still lock the payment. `cancel` says so while it is pending. A gateway of 0.2.0 refuses the call-off until it restarts.

## Tests

`gateway-rules/tests/gateway/cancelling.rs`. `a_cancelled_payment_is_not_sent_whoever_shows_it`, in `client/tests/sdk/cancelling.rs`. Those marked Z3002 in `sdk/typescript/test/given-up.test.ts`.
