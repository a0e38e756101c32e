# Z186: A restored wallet missed a lock that one validator held, and froze its account

> 2027-01-02, `f38c1b5`. **Partly fixed.**

## How it showed

In an attack on [Z127](Z127-a-stranger-stops-a-wallet-again.md), with real processes, no liar and no flood. One validator of four had locked an account's transfers, as when a gateway dies while it sends a batch. A new or restored folder then paid.
In 11 runs of 48 it signed a rival. Three of those ended `contested`, and in one of the three the account was frozen.

## The cause

A wallet learns of such locks from account information, which a gateway gave once three of the four had replied. A read needs only three, too.
But the wallet's read makes the holder begin to finish its locks. So the old transfer and its rival reached the other validators together.

## The fix

With up to seven validators a gateway asks them all. It now waits for each that has been answering within a second, until its first retry after 500 ms (`awaits_a_holder`, in [`quorum_calls.rs`](../../crates/core/src/gateway/quorum_calls.rs)).
Every wallet gains by this, and so does the command when it speaks straight to the validators. In 96 more runs, each folder finished the old transfers first.

## What is left

A lock that at most `f` validators hold is still missed if each of those is slow, away, or too busy for an answer with over 16 locks. No wallet can wait for them, since they may never answer: [K4](K4-a-restore-signs-a-rival.md) has the argument.

In a committee of over seven it is also missed unless one of the first five to reply holds it. That could be made rarer, and we have not built it. To ask everyone would let any stranger's question cost 100 answers of up to 640 KB.
A read's hints would name the holders, but validators give those only for a read that is repeated, and has several queries.

## What it cost

With up to seven validators, account information takes as long as the farthest. It takes 500 ms while one has just fallen silent, or is a liar that withholds it. A wallet needs it only when it is new or behind.

## Tests

In `core/tests/gateway/asking.rs`, `a_look_shows_a_lock_that_only_the_farthest_validator_holds` failed before the fix. It also shows that a silent validator only delays the answer.
`and_so_it_does_in_a_larger_committee` is expected to fail.

## The independent attack

Nobody has attacked it yet.
