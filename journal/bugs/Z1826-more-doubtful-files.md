# Z1826: more doubtful payout files were paid

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** A file that broke off at `"1,25` paid 1.25, and `"12"50` paid 1,250.00. Titles such as `Amounts in €` were passed over.

**Cause.** The CSV reader forgives open and stray quotation marks, and a title was searched only for codes in capitals.

**Fix.** A quotation mark that is open at the end is refused. So is a title with a code in any case, `cents`, or €, £ or ₹.

**Cost.** Nothing.

**Test.** Those marked Z1826, in `crates/table/src/tests.rs`.

**The second fix.** The library does not show where a quotation ended, so `quotes.rs` watches the text on its way there, and `"12"50` is refused. So is a line above the heading with a number, and an address that is not called the payer's.
