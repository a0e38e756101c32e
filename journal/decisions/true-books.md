# Books and files that give the right answer

> 2027-01-08, `78089ddb`. **Holds.**

Trying `8cf3c353` as a new user would found about twenty wrong answers in files, lists, statements and pages. None needed a fault. These are the choices behind their fixes.

## Payout and genesis files

Only the first heading was checked, so a column of cents paid a hundred times too much, and a column of ids paid the ids.

| Option | Why it lost, or won |
|---|---|
| Scale a column named `amount_cents` | It guesses, and the next file says `minor_units`. Payments are final. |
| An option for the decimal mark | `1.000` is the only ambiguous shape, so refusing that one shape is enough. |
| Refuse every unknown column | Real sheets have names and notes. |
| **Read by name, and ignore other columns unless that could change what is paid** | Won. An ignored column is refused if it holds a reference, another currency, or an open quote that has swallowed rows. |

A title is passed over only above a heading. With no heading, a first line with no address could be a row whose address was mistyped, and skipping it would leave someone unpaid.
Of 60 variants of one file, none was misread. All that only change the form are read, but for amounts with exponents: a spreadsheet drops digits when it writes those.

## Lists

`?after=` went by `(created_at, id)`. Two writes in one millisecond, or two instances' clocks, put a new record before the cursor.

- Making `created_at` rise strictly needs no column. But one clock that was once far ahead would then date every later invoice, and its deadline, for ever.
- A row id from the database is not kept through a restore, which replays send logs in another order.
- **Each record has a `position`:** the era plus the count of writes. It is in the send log with the record. Older rows have 0, so no table is rewritten.

## Dates

A statement now dates a line by its receipt. That lets a late-learnt payment join a day that someone has already imported, which the old dates never did. Both are legitimate, so `dated=recorded` remains.

## Refunds to an exchange's customer

A shop's refund carried a reference that named nothing at the exchange that had paid.

- Matching by shop and amount can credit the wrong customer.
- Echoing the invoice's reference is the obvious convention. But a refund's reference must be its id, or restored books cannot recognise it, and every such refund would need a second key.
- **The id itself names the payment:** seven bytes are its sequence number, masked by a hash of the payer. The exchange needs one lookup by an index that it already had. The key's own hash moved to a column, so that reusing a key for another payment is still refused.

A refund from a shop that runs an older build still arrives as `payment.unmatched`, and no route assigns such a payment.

## `refund_late`

It is off by default, since it sends money with no API key's word, and the guide has always let a shop deliver for late money. It follows the events and not the invoices, so switching it on refunds nothing old,
which may have been settled in cash.

## What is left

A receipt that is waiting for delivery is not in the send log. If the database is restored meanwhile, the payment comes back, but only the validators' own finishing or the list of undecided payments delivers it.
