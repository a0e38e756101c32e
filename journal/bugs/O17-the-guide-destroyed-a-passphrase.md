# O17: A guide's block destroyed a key's passphrase

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The block for encrypting a key was run for a validator, and then for a gateway. Nothing could open the first key any more.

## The cause

It wrote `key-passphrase` with a plain `>`, readable by all.

## The fix

The block uses a passphrase that is there, and otherwise makes a private one. Changing it has a block of its own, with two files. The twins are mended too: the guides to wallets and holders overwrote `passphrase`, and every service's systemd credential had one name.

## What it cost

Nothing.

## Tests

`the_guides_blocks_never_replace_a_passphrase` runs each block twice.
