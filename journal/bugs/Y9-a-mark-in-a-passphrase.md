# Y9: A byte order mark became part of a passphrase

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A key that was encrypted from a file with a UTF-8 mark would not open with the same words.

## The cause

Two readers each trimmed only the line's end.

## The fix

One reader, `lantern_passphrase::read`, decodes the file by its mark. Sealing drops a mark too, for programs that read the file themselves. Opening tries the words, and then the mark with the words, since nothing in a sealed key says which it has.

## What it cost

A wrong passphrase takes two hashes to refuse.

## Tests

`a_passphrase_is_its_words_however_its_file_was_saved`, and `what_was_sealed_under_a_byte_order_mark_opens_with_the_words_alone`.
