# Sparing the slowest validator

> 2027-01-01, `5fc4ee2`. **Holds.**

## The problem
With 33 of 100 away, every honest validator is in every quorum. At full size that case [missed the target by
seconds](../incidents/full-scale.md#with-33-faulty-the-worst-machine-sets-the-rate), while the typical machine was a third idle. A few
machines lost up to 37% of their time to other tenants, and three fifths of their work was checking senders' signatures
that 66 others had already checked.

## Options
- **Bigger machines.** Whichever is worst still sets the rate, and a real committee cannot choose its members' hardware.
- **Ask fewer to vote.** [Built before](checking-fewer.md). It saves nothing when all who are left must vote.
- **Let a chosen 34 check, and the rest vote unchecked.** That halves everyone's work, and goes below the floor. But a
  validator would lock forgeries, and need a rule for unlocking, which breaks the letter of P3. Receipts would have to say
  who had checked. Not built.
- **Take the signatures on `f + 1` votes, with a second signature in each vote.** A vote signed the transfers but not their
  signatures, so a gateway could show good ones to the first voters and bad ones to the rest, who would then hold locks
  that they could never finish. A second signature cures that, and costs a gateway twice the checking.
- **The same, with the signatures' hash in the header.** Chosen. No new statement is signed, any `f + 1` votes will do, and no
  rule of the validator changes. It costs 32 bytes in a receipt. No network had been founded, so the format's version stayed 1.

## What was built
The gateway always sends its first `f + 1` votes to those who have not replied. It does not guess who is behind, so there is
no estimate to be wrong or late. A validator drops a vouch unread unless its batch is still in the queue. So one that keeps up
trusts nobody, and one that cannot keep up is behind by about one round trip, and no more.

**What it gives up.** `f + 1` liars could already double-spend their own money. Vouching would also let them forge a
stranger's, which used to take a quorum. So a validator uses vouches only from gateways that its operator listed. That is
beyond the promises either way, but it is a real loss, and [the security page](../../docs/security.md) says so.

## The wrong guess: the queue formed in the wrong place
We tried it on ten validators, three dark, under the wide-area profile at 150,000 a second. One validator had a two-core
machine, of which the tunnel and other tenants took about half. One run of 30 s each, with four million wallets:

| | Its verifying, of a core | Its rules, of a core | Its settling, a second | p99 |
|---|---|---|---|---|
| Vouching, and verifying at a lower priority (`b9717e1`) | 0.56 | 0.43 | 129,000 | 21 to 25 s |
| Verifying also pauses while the rules are behind (`f2b7db5`) | 0.26 | 0.56 | about 160,000, draining | 10 to 16 s |

We had assumed that a starved validator's queue is for verifying. It was for the rules: their one thread was runnable all
the time and ran for under half of it. Batches were verified promptly, before any vouch, and then waited. A lower priority
did not move the queue, so a gateway's messages now wait unverified when the rules are a megabyte behind.

That machine still missed. With signatures out of the way its limit was the rules' thread, at 3.2 µs a transfer on a virtual
machine against 1.1 in our scratch benchmark, and a backlog from the first seconds drained too slowly.

## What it took in the end
Vouching was not enough at full size either. There the worst validator now stayed about one round trip behind, as designed, but p99 was still
11 s. So our reading of the first misses, that processors were the cause, was at best a part of the truth. Three more things were wrong:
[links whose window stayed shut](links.md), [a gateway that mistook one slow link for overload](../incidents/backlogs.md), and
[the cost of the rules' thread](the-rules-thread.md).

With those mended, the ten validators above, on new machines of the same sizes, had a p99 of 639 and 582 ms (`1ca52a8`). The two-core machine was
full throughout, and was vouched for on about 60 batches a second. We meant the second run to have vouching off, but our script failed to turn it off,
so we do not know that it would have missed without. On one machine, [vouching alone](../runs/runs-on-one-machine.md#a-stall-with-a-bare-quorum)
turned a backlog that never drained into one that drained in 4 s.

The pause in verifying changed once more. A [review](../incidents/hostile-review.md) showed that one listed gateway could stop all of it, so now only that
gateway's own lane is held.

At full size [it later brought 33 dark from 11 s to 1.2](../incidents/own-queue.md), together with the other changes. [The smaller runs](../runs/first-runs-on-many-machines.md#smaller-committees-with-a-bare-quorum)
pointed to what is next: the first seconds after a cold start, and a gateway whose own link is full, which still sends every batch to validators that are
too slow to matter.
