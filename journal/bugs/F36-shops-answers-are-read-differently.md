# F36: the SDKs read two odd answers of a shop in different ways

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** TypeScript took a list of keys of 21 KB, where the limit is 16 KiB. Rust pays if a shop that tells of invoices leaves `invoice` out.

**Cause.** TypeScript counted characters. Rust takes a missing field for `null`.

**Fix.** TypeScript counts bytes. Rust's half is open.

**Cost.** Nothing.

**Test.** The one marked F36 in `sdk/typescript/test/given-up.test.ts`.
