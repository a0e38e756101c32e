# Z2003: A restarted gateway passes the rival of a locked transfer to its sibling, unchecked, and the account freezes

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing [Z1581's fix](Z1581-a-gateway-forgets-what-it-let-go.md). A partition left each of two siblings with two validators, and sixteen transfers were locked on the first's side. It restarted, and other devices sent it rivals.
The second's links healed, and the rest 4 s later. All 16 accounts froze.

## The cause

Only the gateway that had restarted was wary, and it checked only what it batched itself. Its sibling batched what it was passed.
There was a twin. A transfer that had been passed counted as sent, so it also went unchecked when it came back.

## The fix

A gateway already says `Reconnected` whenever it has dialled a sibling, and so after every restart. It now says it when its memory overflows, too. The sibling is then wary of what it is passed, on the same terms as after a restart of its own.
Only a gateway's own batch now spares a transfer the check.

| Option | Why not |
|---|---|
| Pass no unchecked sender | A gateway that restarts while it is cut off could never pay through a sibling. |
| A flag on each passed transfer | A sibling of `619b9194` closes the link on a message that it cannot decode. |

## What it cost

For up to 10 s after a sibling dials, a passed payment takes two more round trips. A home of `619b9194` makes no check.

## Tests

In `gateway-rules/tests/gateway/rivals.rs`: `a_home_checks_the_slots_that_a_restarted_sibling_passes`, `a_stay_at_a_sibling_does_not_count_as_a_check` and `a_home_checks_the_slots_of_a_sibling_whose_memory_has_overflowed`.
