# Z3410, Z3420: Lesser faults of the pages

> 2027-01-09, `806db036`. **Fixed.** Models found them, in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| `1.000` was paid, or refunded, as 1.00 | Zeros may follow the last decimal | The wallet and the till refuse a mark before three digits, unless they would write the amount so themselves. The dashboard refuses more decimals than the money has |
| Six checkouts kept the wallet from loading | Each held one of a browser's six connections | Only the one that was last in front holds one. The others ask every 2 s |
| A fast phone called a fresh invoice expired | It went by its own clock | A shop's word on its invoice counts. With none, the refusal gives both times |
| A price equal to the balance hid Get test funds | It left out the reserve | It counts it |
| "I have lost a device" blamed another copy | A void payment shared the words of a beaten one | Only another payment's receipt for the slot blames a copy |
| A reloaded till said "Hand the goods over" | It drew the same screen | It says when it took the payment, and to hand nothing over twice |
| A reload lost a request | It was not stored | The tab keeps it |
| An invoice showed 50 payments | It had no link to more | It has, as do its refunds |
| A statement from today until today was an error | The form had the API's `until` | Its forms name the last day. The API is unchanged |
| "Received in all" counted refills | It left out only the shop's own account | It leaves out the cold one too |
| A cancelled payout showed no who or when | Neither was stored | A mark holds both, so it needs no migration, and a restore brings it back. **The API does not give them** |
| The explorer's CSV failed in silence | A browser shows no reason for a failed download | The page asks first, and shows the indexer's reason |

The others are with [Z3411](Z3411-kept-and-refunded.md), [Z3413](Z3413-another-orders-money.md) and [Z3414](Z3414-a-form-and-its-answer.md).

## Tests
Each has a browser test that names Z3410 or Z3420, in `sdk/typescript/test` or `crates/demo/tests`. Each of those failed on `806db036`.
Three faults share a test with another, which failed first: the lost request, the reloaded till and the refund's lost form.
