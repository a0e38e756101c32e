# T15: The dashboard's search buries an order, and finds no refunds

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** Among 1,208 numbered invoices, order `7` was on page 22 of 22. A search of refunds for an order found none.

**Cause.** Every text with a 7 matched alike. A refund's order was not among its texts.

**Fix.** The dashboard puts the records of the very order first. Refunds are searched by order, and `order_id` filters them and payments too.

**Cost.** One more query for a search.

**Test.** `a_search_for_an_order_gives_it_first_and_finds_its_refunds`, in [`office.rs`](../../crates/merchant/tests/service/office.rs).
