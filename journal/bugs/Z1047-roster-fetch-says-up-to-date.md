# Z1047: `roster fetch` says "up to date" on the word of one recovering validator

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. On a host that was cut off, and whose validator had lost its disk, `roster status` and `roster fetch` gave roster 0 and exited with 0. Roster 1 was open.

## The cause

One answer was enough, even from a validator that did not vote.

## The fix

Both need a quorum of voting validators. With fewer, `fetch` saves what is proved, `status` shows who is awaited, and each then fails. `describe` and `draft` are as they were: validators refuse what follows an old roster.

## What it cost

Both exit with 1 while no quorum votes.

## Tests

`no_roster_is_called_the_open_one_on_the_word_of_too_few` in `crates/cli/tests/rosters.rs`.
