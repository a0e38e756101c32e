# F21: `lantern sign` failed, and its payment was made all the same

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `--out` could not be written. The command exited with 1, the payer used `lantern pay`, and both went through.

**Cause.** The transfer was stored before the file was tried, and the next payment sent it (F3).

**Fix.** The file is tried before signing. If the write still fails, `sign` and `holder sign` exit with 3, say that it is signed, and give its code.

**Cost.** None.

**Test.** `a_draft_is_not_signed_if_the_result_has_nowhere_to_go`, in `crates/cli/tests/wallet.rs`.

**In TypeScript.** It did not have this bug, but decided the matter in several places. They are now one, `paid.ts`. The test is marked in `sdk/typescript/test/given-up.test.ts`.
