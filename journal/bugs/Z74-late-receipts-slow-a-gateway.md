# Z74: A liar and a sender could make a gateway hold back everyone's batches

> 2027-01-02, `92ffc25`. **Fixed.**

## How it showed

With 40 scripted validators, all idle. A sender had one honest validator lock a rival of each of its payments, so that those needed a liar's vote. That came two seconds late.
Other people's payments then took up to 210 ms, over a round trip of 10. Among 100 validators the wait could reach half a second. No answer was wrong.

## The cause

Since [Z14](Z14-late-among-a-hundred.md), a gateway sends fewer batches while validators have queues. It measured those by how late its receipts were, and any receipt counted.

## The fix

Beyond the usual interval between batches, [the queue counts](../../crates/core/src/gateway/submit.rs) as at most four times what the first quorum of replies showed. The honest validators are a quorum, so liars cannot delay that.

## What it cost

Liars that reply at once make the first quorum early. If the honest validators' queues differ over fourfold too, a gateway eases off less than it did. Z14's run among 100 validators was not repeated with this change.
The same attack can still add one usual interval, which is 80 ms among 100, as it could before Z14.

## Tests

`nor_for_a_liar_whose_accomplice_gets_late_receipts`, in [`busy_committee.rs`](../../crates/core/tests/gateway/busy_committee.rs), failed before the fix. `batches_grow_fewer_until_busy_validators_keep_up` shows that true queues still count.

## The independent attack

Nobody has attacked it yet.
