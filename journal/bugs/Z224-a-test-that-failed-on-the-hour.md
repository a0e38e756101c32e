# Z224: A test failed if it ran across the full hour

> 2027-01-03, `21c4924`. **Fixed.**

## How it showed
By reading. It was then forced, with a turn whose length made it end 3.5, 5, 7 or 10 s into the test. Each time, `one_that_is_short_of_room_votes_again_once_transfers_have_to_be_finished` found a checkpoint where it expects none.

## The cause
Three tests of the disk budget set turns of an hour, so that no checkpoint can come. But turns are counted from 1970, and not from a network's start. So one began at each full hour, and the validators rightly made a checkpoint.

## The fix
Those tests take the longest turn, of up to an hour, that has about half an hour or more left. It is a few milliseconds shorter at most.

## What it cost
Nothing. No limit, workload or assertion changed.

## Tests
The three passed 20 times on an overloaded machine. None of those runs crossed a full hour, which no longer has any bearing on them.

## The independent attack
An independent model read the changes, and [found them as strict](../replaced-tests.md#no-turn-begins-during-the-tests-that-must-have-no-checkpoint). They were not attacked in any other way.
