# Z101: An instance that is paused inside a write commits it unchecked

> 2027-01-02, `3db07e5`. **Partly fixed.**

## How it showed
An instance lost sight of PostgreSQL in the middle of signing. When it went on, it committed and sent the payout, and only then awaited the other instance. A snapshot of the database's memory holds open transactions too, so the other could have cancelled that payout in between, before a revert.

## The cause
The rule of [M2](M2-restores-that-wait-for-nobody.md) was applied only when a write began.

## The fix
It is applied again just before the commit. The write is undone if the instance has been away, and some other instance would have to be awaited.

**What is left:** the pause can begin between that look and the commit's arrival, and the database's memory be saved just then. The payout is then signed in the books, and is sent once the others have checked in.
A look after the commit would come too late to undo it: by then another instance may have sent the signature. Closing this needs a second commit that releases a signature, which has not been tried.

## What it cost
With instances on several machines, a request that spans a stall of two seconds gets `catching_up`.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_signature_that_was_made_before_a_pause_waits_too` failed with the rule taken out. It freezes the connections, and reverts no real machine.
`a_signature_whose_commit_spans_a_pause_is_expected_not_to_wait` shows what is left, and fails once that is fixed.

## The independent attack
It froze the connection at the commit itself, which showed the window. The same pause could also spoil an absence ([Z107](Z107-an-absence-across-a-pause.md)).
The bug was found by the attack on [M2](M2-restores-that-wait-for-nobody.md) and [Z50](Z50-snapshot-of-the-whole-machine.md).
