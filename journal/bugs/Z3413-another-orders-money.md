# Z3413: A search listed other orders' money

> 2027-01-09, `806db036`. **Fixed.**

## How it showed
A search of payments or refunds for `ORD-70` listed those of `ORD-700`, and one for `7` listed nearly all. No row named its order. The API's `q` did the same.

## The cause
Each word was looked for anywhere in the order, and in random ids.

## The fix
Payments and refunds are found only by their whole order, in any case. A word is looked for in ids only if it has ten characters, which is as much as the dashboard shows of one. Each row names its order.
An order that is named in another case now leads the list too (of Z3420).

## What it cost
A part of an order finds only its invoice. Putting an order first reads every invoice's order, where it used an index. We did not time that.

## Tests
Two in `crates/demo/tests/office.test.js`, and `a_search_gives_no_money_of_another_order` in `crates/merchant/tests/service/kept.rs`. Each failed on `806db036`.
