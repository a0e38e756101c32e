# Z102: With one instance down, a restart or a pause of the other stops payouts

> 2027-01-02, `3db07e5`. **Fixed.**

## How it showed
One of two instances had been down for a long time. The other was killed, or paused for two seconds. It then signed nothing until an operator retired the first.

## The cause
By the rule of [M2](M2-restores-that-wait-for-nobody.md), the first might have come back and written meanwhile, and the database then been reverted.

## The fix
That is now ruled out beforehand (`books/absences.rs`). An instance that has not watched the database for two looks, two seconds apart, is called absent. The absence has a random id, which is in the books and in the survivor's log.
An instance that finds its own absence in the books ends it, and acknowledges nothing until every other has checked in. Each check-in first takes ended absences out of its log. So while the log and the books have the same id, there is nothing to wait for. Timing decides only when an absence is called, and a wrong call costs a check-in.

The operator is still needed if both stop within about four seconds and one stays down, or if the one that stopped first is the only one to return. No rule can spare that: the one that is down may have written last, and books that were reverted look exactly like books to which it never wrote.
An instance whose log's disk fails goes on watching, so it is not called absent. Retire it.

## What it cost
One more query for each write on PostgreSQL, and two every two seconds. That is about 4 of the 97 statements of a lone payout, and 0.5 ms of the server's time ([measured](../runs/the-merchant-service-in-ordinary-use.md#what-z100-to-z104-cost)). An instance that returns records no deposits until the others have checked in. It does take a halt, which a revert of the database's memory could then lose.

## Tests
In `crates/merchant/tests/service/machines.rs`, `the_last_instance_to_run_needs_nobody…` failed with absences ignored. `an_absent_instance_that_returns…` failed with either half of the return taken out. `a_retired_instance_that_returns_is_waited_for_again` brings a retired one back.

## The independent attack
It found [Z107](Z107-an-absence-across-a-pause.md). Three real instances were then stopped one by one, and the last was killed and paused, and paid each time. A dump that held both absences was restored after a cancellation, which held.
An instance that returns while a third is still down stops the survivor until that one is back or retired, as any start did before.
Their set-up starts again if the machine stalls, ten times at most. The three tests passed eight times of eight while their process was stopped for two or three seconds, again and again.
The bug was found by the attack on [M2](M2-restores-that-wait-for-nobody.md) and [Z50](Z50-snapshot-of-the-whole-machine.md).
