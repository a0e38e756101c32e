# O4: A validator that has encrypted its key cannot go back

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. `8cf3c353` takes an encrypted key for no key file, and the guide says to replace the plain backups.

## The cause

No command undid `encrypt-key`.

## The fix

`lantern validator decrypt-key` does, and the steps for going back name it.

## What it cost

One more command.

## Tests

`a_decrypted_key_is_the_file_that_it_was_before`.
