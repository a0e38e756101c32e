# Z463: After half a takeover, a validator neither votes nor recovers

> 2027-01-08, `30e74f8b`. **Fixed.**

## How it showed

In seed 4614531 of that commit, with rosters, anchors and takeovers. Rosters play no part. Of ten validators, 6 and 8 were recovering, and 0 doubted its disk because its row was emptied.
Validator 2's standby had asked only 4, 5 and 7 for its fence when the takeover was undone. Those three objected for ever, and a recovery takes four. Four consented, and joining takes six. Those that recover give no answer.

That left six voters, one too few for a payment or a recovery. Validator 0 missed both 2 and 8, and a doubt may miss only one.
With four away of ten, no payment is promised until an operator runs `lantern trust`. The simulator's operators did not, since they do not count a validator in 2's state as away.
In a trial where they vouched for 0, the seed passed. That change was not kept, since it could hide this bug.

## The cause

`f` objectors may all lie, so they must not begin a recovery by themselves. And one may be honest, so they cannot be ignored.

## The fix

A standby asks a peer for its fence only once that peer has logged its signed [tenure](../decisions/tenures.md). So an honest objector has proof. A process that has long waited for consent recovers on that proof, if `2f + 1` peers have answered.

A standby on `8cf3c353`, or one that has not heard of the enrolment, leaves no proof. `lantern recover` still ends that wait.

## Tests

`a_process_whose_successor_reached_few_peers…`, in `traps/takeovers.rs`, and a planted bug. Of seven, two object and one is dark.
