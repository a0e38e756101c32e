# Z3402, Z3405: The wallet's tick was not for this request

> 2027-01-09, `806db036`. **Fixed.**

## How it showed
- **Z3402.** A request for 7.00 said "7.00 has arrived" for any 7.00: an earlier request's, or one's own call-off.
- **Z3405.** A payment that went through after its invoice was cancelled, or had expired, said a plain "Paid. This is final".

## The cause
Both screens showed a fact about money as if it were one about the order. The first compared the account's `credited` with its value when the screen opened. The second knew only that the transfer had a receipt.

## The fix
A request adds up the verified receipts that carry its own reference, from other accounts, and says what is still due or is too much. A bare address has no request, so it names the latest payment, its sender and its time, with no tick.

Once a payment is final, the wallet asks its shop about the invoice, and keeps the answer (`closings.ts`). If that is cancelled or expired, the screen has no tick, and says to ask for the order or a refund.
It goes on asking about an expired one, since the shop may yet learn that it was in time. With no word from a shop, the receipt's date is compared with the link's deadline. The phone's clock is not used.

## What it cost
A request's tick now waits for the receipt, and not only for the balance. A purchase makes two more requests to its shop, after "Paid" is on show, so the warning follows that word by two round trips. We did not make every payer wait for them.
If someone else paid the invoice first, the shop says `paid` to both, and only its checkout page shows the excess.

## Tests
Four in `sdk/typescript/test/browser-requests.test.ts`, named for these ids. Each failed on `806db036`.

## Z3404's twin in the page
Its browser test still failed with the SDK's fix. The SDK rightly said `beaten`, and the page then showed the first new payment that looked the same: the other device's, as Paid. A payment that is no order now shows only the transfer that this wallet made.
