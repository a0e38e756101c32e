# Z3411, Z3412, Z3416: Money was both kept and refunded

> 2027-01-09, `806db036`. **Fixed.**

## How it showed
- **Z3411.** "Keep the money" worked while a refund awaited approval, which was then sent. So did the API's `dismiss`.
- **Z3412.** A refund's open form was sent after a colleague had kept the money.
- **Z3416.** If A paid and was refunded, B's payment showed as a plain "Paid".
- **Of Z3420.** A kept tip was offered for a refund again when more came.
- Looking for twins found a loss: with `refund_late`, late money that the shop had kept went back with the next late payment.

## The cause
A dismissal only hid a record from a list, until more came. Refunds did not know of it, and it did not know of them. The badge was worked out from the invoice's sums, and not from what is owed.

## The fix
`Books::odd_money` splits what an invoice holds beyond its price into `owed` and `kept`. What had come by the last dismissal counts as a price does, so the rule for a refund out of the price serves here too, and no new data is stored.
The badge, the forms, the checkout page and `refund_late` all use it. A deliberate refund of kept money lowers `kept`, so the page no longer says that it is kept.

A dismissal is refused with `refund_pending` while a refund is, and a refund form's basis names the dismissal. Both are checked in the write.

We first meant to store the kept sum. That is wrong once a refund follows: keep 4, return those 4, receive 2, and nothing is owed.

## What it cost
`dismiss` can now answer 409. An invoice whose refund a closed lane holds for ever cannot be dismissed. A list of invoices makes up to five more queries for each row with odd money.

## Tests
Four in `crates/demo/tests/office.test.js`, in Chromium, and three in `crates/merchant/tests/service/kept.rs`, for the API. Each failed on `806db036`.
