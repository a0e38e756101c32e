# F36: the SDKs read two odd answers of a shop in different ways

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** TypeScript took a list of keys of 21 KB, where the limit is 16 KiB. Rust paid if a shop that tells of invoices left `invoice` out.

**Cause.** TypeScript counted characters. Rust took a missing field for `null`.

**Fix.** TypeScript counts bytes, and Rust demands the field.

**Cost.** Nothing.

**Test.** The one marked F36 in `sdk/typescript/test/given-up.test.ts`. `an_answer_that_leaves_the_invoice_out_is_no_answer`, in `crates/client/tests/sdk/invoices.rs`.
