# J3: Abandoning transfers faster than they are finished delays reads without bound

> 2027-01-02, `848d9f4`. **Partly fixed.**

## How it showed

In the simulator, one caller abandoned 20,480 transfers a second for 8 s, all to one shop. The shop's read then took 24.6 s, and a longer flood takes longer.

## The cause

A read must wait for every lock that pays its account. Validators finish about 5,000 a second, and took locks at any rate.

## The fix

An unauthenticated address that has let a lock grow overdue gets no vote while it has over 32,768 open (`replica/leftovers.rs`), or 64 while gateways wait ([L3](L3-attackers-take-the-processor.md)).
The same flood then delays the read by under 9 s, however long it lasts. Frozen accounts do not count in calm, since no read waits for them.

**What is left.** Each address has its own limit, and validators' links have none. The same limit there would refuse honest collectors after a partition, when their locks are open through no fault of theirs,
and finishing would stop just when it is needed. A fix must tell a collector's batch of locks that we hold from one that takes new ones. The memory of waiting reads is bounded only by their 30 s.

## What it cost

After an outage, an unlisted gateway with that many payments in flight is told `Busy` until some have been finished.

## Tests

`traps/abandoning.rs`. `nor_does_a_liar` is expected to fail.

## The independent attack

By reading only. The same limit for each validator, on batches that take new locks, would not be enough: a lock counts for 60 s, so 33 liars could still add 18,000 a second, and they can also hand transfers to collectors.
It could also stop finishing for that minute after an outage. We did not build it.
