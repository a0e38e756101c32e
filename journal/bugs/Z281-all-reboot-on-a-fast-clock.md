# Z281: Validators that reboot together on a fast clock do not vote once it is set

> 2027-01-03, `0e1e95c`. **Fixed in version 2.**

**Since [lineups](../decisions/lineups.md), on 2027-01-10.** A reboot takes no fence. `validators_that_joined_on_clocks_that_were_all_fast_need_no_operator` passes. A network has this bug until it opens version 2.

The rest of this page is from before lineups.

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** An anchored validator takes no fence at a reboot. Without an anchor, a doubt's own fence is no longer logged until it joins, and is taken again once it proves to be far ahead. But if the clocks stay fast until the validators have reported to each other, about 13 s after their starts, that fence is a promise. We chose not to let a voter take one back by its clock, since an attacker who can set two clocks back could then undo any earlier recovery. `lantern recover` on each in turn ends that, and `doubts.rs` tests both cases.

**What is left is a wait for an operator, and it hid one wrong answer.** Such a validator refused every batch, while `/ready` said 200 and `lantern_validator_voting` was 1. They now say `fenced` and 0, which a test in `admin.rs` checks.
Its phase on the wire, and so in `lantern status`, is still `voting`: it answers reads, and its reports count. No payer gets a wrong answer.

The wait is beyond any design that fences by time and has no anchor. "All clocks were a day fast, and have been set" gives every validator the same inputs as "all clocks were right, and have been put back a day".
In the second, an old disk may have forgotten votes on batches of that day, and only the fence stops them from gaining more. So only someone who knows the true time can lower it. The rest of this page is from before.

## How it showed

In the simulator, in an attack on the fix of [Z275](Z275-a-pause-on-a-fast-clock.md). All four validators rebooted on clocks that were a day fast, and were set after 8 s. Two minutes later they had not come back, though the runbook says that one minute is enough.
It also showed with three such clocks of four, but not with one. With all four 50 s fast, the wait was 50 s longer. It happens without the fix of Z275 too.

## The cause

By reading: the fast clocks confirm each other, so each validator takes a fence that is a day ahead, and stores it. It asks for no report until that time has passed. [V6](V6-fast-clock.md) takes such a fence again in a recovery, but not in a doubt.

## The fix

None was tried: it was found too late to change the code safely. No remedy by an operator was tried either.

## Tests

`validators_that_joined_on_clocks_that_were_all_fast_need_no_operator`, in `traps/doubts.rs`, is expected to fail. The case was not run on real processes.
