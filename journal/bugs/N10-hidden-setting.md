# N10: `genesis verify` passes a hidden setting that cripples the network

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, the assembler set `chunk_accounts` to 1. `verify` passed, and did not show it. From 262,144 accounts, no checkpoint could then be fetched. It was also found as S1.

## The cause

`verify` neither showed that setting nor checked it.

## The fix

It refuses whatever it does not show and `assemble` would not have made: `chunk_accounts`, the epoch, and the way in which the opening accounts are divided into chunks.

## What it cost

`verify` hashes the opening state once more.

## Tests

`an_operator_catches_a_dishonest_assembler`, `an_operator_catches_an_opening_state_that_assembling_would_never_make`.

## The independent attack

Each field of the genesis was traced, by reading. Every one is shown, or refused unless it is as `assemble` makes it, but for the opening balances, which `--balances` compares. Both tests fail without their checks.
`verify` does not compare `peers.toml` with the descriptors. That file is no part of the id, links are pinned to keys, and an operator can mend it at any time.

A second reviewing model ran `verify` on 95 altered copies of a real network's genesis, with each field set to zero, one, its neighbours, its largest value or hidden characters. Each was refused, or changed what `verify` shows besides the id. None crashed it.
Values that would cripple a network, such as a turn of 1 ms, do pass. They are shown, and operators must read them.
