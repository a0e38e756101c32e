# Z1030: After one kill, a holder keeps its old share through a replacement

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `holder sign` was killed as it saved. Its draft kept the old share through a replacement, and signed with the leaver's.

**Cause.** Each draft had a random name, and nothing removed one.

**Fix.** The draft has one name. Opening the folder removes it, and those of earlier releases.

**Cost.** Nothing. Backups that already hold a draft must be destroyed.

**Test.** `a_holder_keeps_no_draft_of_its_secrets`, in `crates/cli/tests/signing/holders.rs`.
