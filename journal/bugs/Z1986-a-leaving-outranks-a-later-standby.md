# Z1986: the first recovery after `anchor leave` joins on a stale fence

> 2027-01-09, `8c27150a`. Rank 1. **Open.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. Its disk hung as it logged its tenure, and a standby took over, voted and died. The validator then joined on its old fence. With one liar, two receipts verified.

## The cause

That tenure bears the time of the leaving, where any other store's bears the farewell's. So it outranks the later one, and seems to have no rival.

## The fix

**One was tried, and undone.** Any later fence with no anchor that peers showed made ours stale, even if ours outranked it. The trap then passed, but the script still showed the bug.
We did not trace that. Our guess is that the validator heard of the standby while its disk hung, and signed again before the standby voted. It would have to give way, as it does to a greater tenure, so `look_for_rival` must see the outranked one too.

We also weighed giving both the farewell's date. But the later date is what bars an enrolment that no peer heard of.

## What it cost

Nothing.

## Tests

`the_first_recovery_after_a_leaving_fences_off_a_later_standby`, in `crates/sim/tests/traps/rivals.rs`, is expected to fail. [The script](../../check/open-bugs/validators/z1986_unlodged_tenure_keeps_its_fence.py) is the stricter.
