# Q6: A PostgreSQL URL's safeguards were dropped, and a passphrase was logged

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

Two models found it, as testers of `619b9194`, and Y15 is the same bug. Lantern connected in spite of `sslcrl` and `channel_binding=require`, and logged `sslpassword`. It ignored `PGSSLROOTCERT` under `require`, and trusted every public authority beside a named root. `PGSSLMODE` could turn verifying off on a real network, and `hostaddr` got past the check for this machine.

## The cause

Every setting went to sqlx, which logs and ignores what it does not know, and adds a named root to a built-in list.

## The fix

[One module](../../crates/postgres/src/settings.rs) reads the query and the environment, and gives sqlx only what that honours, with the mode and the root spelt out. An unknown name is not shown, since it may be part of a password.

sqlx has no feature or setting that leaves its roots out. Its other choice, the system's roots, can be narrowed only for the whole process. So the workspace patches in an empty list, and names the system's file when the operator names none.

There were three twins. A `#` hid the rest of the URL. A root with no `sslmode` was not checked for the books. And sqlx logged a malformed line of the password file.

## What it cost

A URL with an unknown setting no longer starts. The patch must be kept as sqlx is upgraded, and a test fails if it lapses. A URL may still choose a weak `sslmode` in so many words (U28), and that is honoured.

## Tests

The tests of `settings.rs`, `no_public_authority_is_trusted_beside_a_named_root` and `a_malformed_line_of_the_password_file_is_not_logged`.
