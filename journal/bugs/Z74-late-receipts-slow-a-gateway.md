# Z74: A liar and a sender could make a gateway hold back everyone's batches

> 2027-01-02, `92ffc25`. **Fixed.**

## How it showed

With 40 scripted validators, all idle. A sender had one honest validator lock a rival of each of its payments, so that those needed a liar's vote. That came two seconds late.
Other people's payments then took up to 210 ms, over a round trip of 10. Among 100 validators the wait could reach half a second. No answer was wrong.

## The cause

Since [Z14](Z14-late-among-a-hundred.md), a gateway sends fewer batches while validators have queues. It measured those by how late its receipts were, and any receipt counted.

## The fix

Beyond the usual interval between batches, [the queue counts](../../crates/gateway-rules/src/submit.rs) as at most four times what the first quorum of replies showed. The honest validators are a quorum, so liars cannot delay that.

## What it cost

Liars that reply at once make the first quorum early. If the honest validators' queues differ over fourfold too, a gateway eases off less than it did. Z14's run among 100 validators was not repeated with this change.
The same attack can still add one usual interval, which is 80 ms among 100, as it could before Z14.

## Tests

`batches_are_not_held_back_for_a_liar_whose_accomplice_gets_late_receipts`, in [`busy_committee.rs`](../../crates/gateway-rules/tests/gateway/busy_committee.rs), failed before the fix. `batches_grow_fewer_until_busy_validators_keep_up` shows that true queues still count.

## The independent attack

It held, with 40 and with 100 scripted validators, and an accomplice's payment beside each honest one. The liars voted 150 ms to 4 s late, for all or only for the accomplice, or were late to say that they were busy, or boasted of a queue.
Honest payments took at most 87 ms, over a round trip of 10. With one honest validator 60 ms away, they took at most 137.

The first cost is real. Of 40, 13 liars replied at once, 14 honest validators were idle, and 13 took 80 ms over each batch. In ten seconds of payments the slowest took 6.9 s, and all were paid.
With the liars silent it took 1.2 s, and so it did with all the honest ones equally busy. The gateway cannot tell that case from this bug's: in both, a quorum replies at once, and the receipts need later votes.
