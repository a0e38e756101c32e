# O4: A validator that has encrypted its key cannot go back

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The old build says "this is not a key file". No command decrypts a key, and `encrypt-key` says to replace the plain backups.
The steps for going back do not mention it. Nor do they mention `vault`, which the changelog says to set, and which the old build refuses.

**Promise.** N36, D77.

**Cause.** crates/cli/src/validator.rs has only `encrypt-key`, which refuses an empty passphrase (crates/cli/src/options.rs:380). docs/operating.md:211.

**Repeated** 4 of 4.

Control: with a plain key it votes.

**The tester's idea for a fix.** Add `decrypt-key`, and name it and `vault` in the steps.

Nobody has tried to fix it yet. The project has no test of it yet.
