# A lookup is denied by locks alone

> 2027-01-10, `806db036`. **Holds.**

## The problem
A validator that had tried a frozen lock in vain said `Unsettled` of its slot, though its own vote might be in a receipt. Two rounds of fixes made that try harder to use up
([Z1701](../bugs/Z1701-a-laggard-uses-up-an-openings-try.md), [Z2102](../bugs/Z2102-other-accounts-use-up-a-first-try.md)). Each needed a bound, and beyond each bound a confirmed transfer got 404.

The cause was that one answer served two askers. A client asks whether a receipt may exist. The pool asks whether waiting could still produce one, before it forwards a rival or reports a conflict.

## Options
- **Say `Busy` for as long as the lock is held.** By reading, the pool would then never clear a frozen slot, and its owner would get `pending` in place of `conflict`. Not built.
- **A third answer, `Undecided`.** Chosen. `Unsettled` now means that no vote of this validator's can be in a receipt, whatever the time. Timers choose only between `Busy` and `Undecided`.
  The pool takes `Undecided` for a denial. A client gets 404 only from a quorum of plain denials, and otherwise 503.
- **Also have reads wait until a peer shows why it refuses an opening.** That would replace the 2 s wait by a new state for each opening, and any hole in it would hang an account's reads for good. Not built: a read that passes over a lock is flagged, which is "not known".
- **Delete the bounds on first tries, or the first tries themselves.** Without the bounds, frozen senders who pay a shop hold up its reads while about 320 a second are tried among 100. Without the tries, reads after a partition are flagged where today they count the transfer. Both stay, and no longer bear on a right answer.

So no rule was deleted.

## What it cost
A lookup of a slot whose votes really are split gets 503 for as long as it stays so, where it got 404. It asks for a retry only after 30 s, so Rust's client returns at once.
Beside `f` dark validators, so does any slot in which one other holds a frozen lock. Gateways of 0.2.0 cannot read the new answer, and are still told `Unsettled`.
