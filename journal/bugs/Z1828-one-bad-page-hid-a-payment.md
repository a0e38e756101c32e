# Z1828: After one bad page from an indexer, the service never got that payment from it

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** No feed had a payment. The indexer left it out of one page, or gave a cursor that it later refused, and was honest ever after. The invoice stayed unpaid, and its sum `missing`.

**Cause.** The service only went on from the cursor that it had stored, even in a search. So it trusted that cursor.

**Fix.** A search also reads every indexer's whole list, from the newest payment, with no stored cursor. It does so again while anything is missing, and each pass has twice as long.

**Cost.** A search asks more of indexers: a pass after 10 s, then 20 s, and at last every three hours. A stored cursor that an indexer refuses is still kept, so that indexer then serves only in searches.

**Test.** `a_payment_that_an_indexer_left_out_of_one_page_is_found`, in [`searches.rs`](../../crates/merchant/tests/service/searches.rs).
