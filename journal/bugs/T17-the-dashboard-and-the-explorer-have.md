# T17: The dashboard and the explorer have several small faults

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- The explorer does not know a short receipt. It counts an account's transfers to itself as received, under "Out". From after To keeps the old totals. Back loses the reader's place.
- A statement from today until today is an error page, and the same dates under Payments find nothing. The explorer's To is inclusive.
- Two payments of one invoice have identical refund buttons. A mistyped amount loses the form. An open invoice's payment offers a refund, and then refuses it.
- A refund that waits for a halt gives no reason. An invoice whose excess has gone back reads "Partly refunded".

The explorer's two wrong totals are mended, and the test marked T17 in `sdk/typescript/test/explorer.test.ts` shows that. The rest is untried, and has no test.
