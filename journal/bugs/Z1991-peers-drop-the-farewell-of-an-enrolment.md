# Z1991: peers dropped the farewell of an enrolment that waited for a copy

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. A copy with no anchor ran, and was ended. The key enrolled in A, waited because of that copy, and moved to B with a truthful `--alone`. A returned, and a standby with its file voted. With one liar, two receipts verified.

## The cause

A peer kept one tenure with no anchor for each key, for two purposes. The latest shows a copy, and the greatest bars earlier key files. Here they differed, and the copy's won. A copy's tenure that came after the farewell would have erased it too.

## The fix

A peer keeps both.

## What it cost

An answer may hold only two tenures for each key, since older builds refuse more. If it is full, it first leaves out copies that have been cleared, and never what is in the asker's name. A peer on `619b9194` still keeps only the latest.

## Tests

`a_copys_tenure_erases_no_leaving` in `traps/rivals.rs`, with the planted bugs `a-copy-erases-a-leaving` and `an-answer-outgrows-its-room`. The model `moves`.
