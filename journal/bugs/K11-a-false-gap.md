# K11: The feed reported a gap to a subscriber that had missed nothing

> 2027-01-02, `f95fbcd`. **Partly fixed.**

## How it showed

In runs with many faults, subscribers that had been shown every payment were told of a gap.

## The cause

Losses at different validators add up until an audit clears them, and the next audit could be a minute away. Once a quorum has a loss, too few are left for one to pass.

## The fix

An audit now follows each new loss. While `f` or fewer have losses, each validator can bring that about only once a minute, since it may be lying.

**What is left.** An audit takes up to about 6 s. If a quorum lose stretches within that time, or too few others answer meanwhile, a gap is still reported. Validators settle in different orders, so the gateway cannot tell such losses from one
missed payment by their positions or times. To compare the account's total with what was shown might, but a cursor carries no total. That has not been tried.

## What it cost

A quorum read for each subscriber after a loss.

## Tests

`losses_a_few_seconds_apart_do_not_add_up_to_a_gap`, in `core/tests/gateway/feed.rs`, failed with the fix taken out. `losses_in_quick_succession_do_not_add_up_to_a_gap` shows what is left, and is expected to fail. The run that first showed it has not been repeated.
