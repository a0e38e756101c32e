# O2: An error about the settings printed a key or a password

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. It includes Y10. `lantern validator --config validator.key` printed the seed. A mistake on the anchor's line printed its password.

## The cause

The TOML parser's error quotes the line. There were twins: serde's own messages quote a value of the wrong type, so the merchant's settings, a file of tokens, and a PIN's file that was named in place of JSON leaked too.

## The fix

[`parsing.rs`](../../crates/net/src/parsing.rs) parses both formats, and gives the line and what was expected. It does not name the setting from the line's text, since a passphrase that ends in `=` looks like a setting's name. The merchant's errors gain their line by this, which mends Y22.

## What it cost

An error no longer shows the line.

## Tests

`no_command_quotes_a_secret_from_a_file_in_the_wrong_place` gives 11 files to 15 commands.
