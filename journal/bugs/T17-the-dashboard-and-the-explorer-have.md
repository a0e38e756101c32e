# T17: The dashboard and the explorer have several small faults

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- The explorer does not know a short receipt. It counts an account's transfers to itself as received, under "Out". From after To keeps the old totals. Back loses the reader's place.
- A statement from today until today is an error page, and the same dates under Payments find nothing. The explorer's To is inclusive.
- Two payments of one invoice have identical refund buttons. A mistyped amount loses the form. An open invoice's payment offers a refund, and then refuses it.
- A refund that waits for a halt gives no reason. An invoice whose excess has gone back reads "Partly refunded".

**Fix.** The explorer's totals are those of the list on show, and a short receipt leads to its payment. Back keeps the rows and the place.
The dashboard numbers its refund buttons, offers none for an open invoice, names a halt, and calls an invoice partly refunded only if some of its price went back. The browser checks an amount before it sends the form.
An empty period gets the same advice under Payments as for a statement. "Until (not included)" was kept, since it is the API's.

**Cost.** One more read for a payout's page.

**Tests.** Those marked T17 in `sdk/typescript/test/explorer.test.ts`, and `the_dashboard_offers_only_what_can_be_done_and_says_how_it_stands` in [`office.rs`](../../crates/merchant/tests/service/office.rs). The check of an amount has none.
