# Z89: An indexer refuses statements while validators are full

> 2027-01-02, `579ef7c`. **Fixed.**

## How it showed
One validator of four was silent, and another had no room to vote. The indexer held every transfer, but gave status 503 for statements, the volume and `/ready` for as long as that lasted.

## The cause
To call itself current, an indexer must have [caught up with a quorum](I9-answers-before-catching-up.md). It counted only validators in the phase `Voting`, and the phase `Full` came later.

## The fix
`Full` counts too, as it does at a gateway. A validator reports it only in place of `Voting`, so its feed has all that it ever settled, and the argument needs no more.

## What it cost
Nothing.

## Tests
`a_validator_that_is_full_counts_towards_its_quorum_and_one_that_doubts_does_not`, in `indexer/tests/indexer/candour.rs`, failed before. Its validators are scripted.

## The independent attack
An independent model ran real processes of `bbf38ff`, with 40,000 accounts and budgets too small for their state. Beside one dead validator, and one or two full ones, the indexer was ready and its statement was exact. So was a new indexer's, after a few seconds.
With only two validators in reach, it gave status 503, and no statement without the latest payments. With a third it gave the whole one. Nothing was found.
