# Z1950: a wallet's first read sent a payment that another process had only signed

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

CI showed it: `copying_a_folder_does_not_let_two_processes_write_at_once` found 199 pending rows of 200. On a busy machine that failed in 5 runs of 96.

## The cause

Catching up sends every row up to the newest, since those are adopted ones. If another process had caught up and signed meanwhile, its row was the newest. `Wallet::sign` promises to send nothing new. Our first guess, a hole in the outbox's lock, was wrong: no row was lost.

## The fix

Catching up begins again if the tally has changed since it was found behind. The TypeScript wallet has no call that only signs.

## What it cost

One more read of the outbox, when a wallet catches up.

## Tests

`a_first_read_sends_nothing_that_another_process_signed_meanwhile`, in `crates/client/tests/sdk/backups.rs`.
