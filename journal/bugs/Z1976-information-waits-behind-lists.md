# Z1976: On a busy gateway, a flood of long lists held up account information

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

A model saw [Z127](Z127-a-stranger-stops-a-wallet-again.md)'s test, `a_new_folder_pays_while_a_stranger_floods…`, fail once. With twelve copies at once on four cores, all twelve failed: account information got 503 three times. A new folder cannot pay without it.

## The cause

The test was right. Each link had one queue, of 2 MiB, for lists and account information that wait for their signatures to be checked. A gateway that checks more slowly than validators may send fills that with lists. Information then waited behind them, or was dropped.

## The fix

Replies of up to 4 KiB, which validators do not ration, have a queue and a budget of their own.

## What it cost

A link can hold 2 MiB more, and has a fourth share of processor time, where it had three.

## Tests

With the fix, all twelve copies pass. `short_account_information_waits_behind_no_long_list` needs no load.
