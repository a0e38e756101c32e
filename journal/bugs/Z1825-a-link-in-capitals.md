# Z1825: a link in capitals lost its terms

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** It was paid with no reference, even if it had expired.

**Cause.** Both SDKs matched names by case, and ignored the rest.

**Fix.** Both read a name in any case, and after `amp;`.

**Cost.** Nothing.

**Test.** Those marked Z1825, in `crates/client/tests/sdk/links.rs` and `sdk/typescript/test/link.test.ts`.

Its tester then found [Z2020](Z2020-more-expired-links-are-paid-with-no.md).
