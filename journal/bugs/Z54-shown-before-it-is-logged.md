# Z54: A write can be shown although its entry was never logged

> 2027-01-02, `f5de1a1`. **Open.**

## How it showed
An instance committed a cancellation, and crashed before its entry, so its caller got no answer. A second instance showed the payout as `cancelled`. The database was restored before the first had started again, and the payout was sent.

## The cause
An entry is logged after its commit, and only by the instance that made it. The books keep a copy for its next start, but a restore takes that away. By reading the code, one instance can show such a write too, while its log's disk refuses the entry.

## The fix
None was built. Two designs were weighed. Logging before the commit would bring back writes that never happened, such as the expiry of an invoice that was then paid. Or each instance could log the others' last entries before it answers or sends a webhook, which puts a sync before most reads. That one is left to try.

A caller is safe if it acts only on the answer to its own request, since a repeated request is logged again.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/two_logs.rs`: `what_one_instance_has_shown_of_a_write_that_crashed_in_another_holds` is expected to fail.
