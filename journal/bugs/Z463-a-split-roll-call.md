# Z463: After half a takeover, a validator neither votes nor recovers

> 2027-01-08, `30e74f8b`. **Open.**

## How it showed

In seed 4614531 of that commit, with rosters, anchors and takeovers. Rosters play no part. Of ten validators, 6 and 8 were recovering, and 0 doubted its disk because its row was emptied.
Validator 2's standby had asked only 4, 5 and 7 for its fence when the takeover was undone. Those three objected for ever, and a recovery takes four. Four consented, and joining takes six. Those that recover give no answer.

That left six voters, one too few for a payment or a recovery. Validator 0 missed both 2 and 8, and a doubt may miss only one.
With four away of ten, no payment is promised until an operator runs `lantern trust`. The simulator's operators did not, since they do not count a validator in 2's state as away.
In a trial where they vouched for 0, the seed passed. That change was not kept, since it could hide this bug.

## Why it is open

`f` objectors may all lie, so they must not begin a recovery by themselves. And one may be honest, so they cannot be ignored.
An objection that carried the standby's signed fence would prove itself. That needs the new messages of [Z401](Z401-a-reporter-forgets-a-successor.md).

## Tests

`a_process_whose_successor_reached_few_peers…`, in `traps/takeovers.rs`, is expected to fail. Of seven, two object and one is dark.
`a_declared_recovery_ends_a_split_roll_call` shows the remedy.
