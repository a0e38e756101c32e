# Z802: Liars can take the slowest validators' leave to wait

> 2027-01-08, `e20240ab`. **Open.**

A gateway gives a few places to the slowest of those whose votes made a receipt within the last second. One prompt vote on a batch of one transfer is enough for that.
A liar that votes late on the rest then seems slower than a starved validator, which every large batch still needs. Among four, one liar takes the only place. Among 100, it takes six.

The starved validator then waits only when the plan spares it, and can set the network's rate as in [Z590](Z590-a-starved-validator-sets-the-rate.md). It might help to rank validators by how many transfers waited for their votes.

`a_liar_cannot_take_the_slowest_validators_place` in `crates/gateway-rules/tests/gateway/vouching.rs` shows who gets the place. The loss of rate was not measured.
