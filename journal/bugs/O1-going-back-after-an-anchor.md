# O1: An anchored validator that went back a release never voted again

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

Two models found it, as testers of `619b9194`. It is also A5. The guide says to leave the anchor, move the store aside, and start the older build. That stayed `recovering` for good. So did this build, after `leave` and a lost disk.

## The cause

`lantern anchor leave` wrote its word only into the store. Peers still held the enrolment, and so gave no report.

## The fix

The command tells the peers itself, with a tenure that outranks the enrolment by the least step. It first asks them, and changes nothing unless `2f + 1` answer.
That *farewell* names no fence, or a later enrolment would take it for a copy. So it could hide a standby's tenure from the process that was replaced, which therefore takes a farewell for a successor.

A key that is already stranded is freed by `lantern anchor leave --lost`, on any store of this build.

## The cost

`leave` refuses while too few peers are up, though the recovery that follows would have waited for them anyway. `--lost` cannot refuse, since peers whose own anchors are gone answer nobody. It says if too few heard.

## Tests

`a_key_that_has_left_recovers_without_the_store_that_it_left_on` in `cli/tests/anchor/operating.rs`. `a_farewell_hides_no_successor` in `traps/denials.rs`, with the planted `a-farewell-hides-a-successor`.
