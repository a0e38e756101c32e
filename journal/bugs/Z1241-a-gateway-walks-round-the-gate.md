# Z1241: A listed gateway fills the disks before the gate shuts

> 2027-01-09, `619b9194`. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, in the simulator, playing one of [the four untried attacks](../incidents/attacking-the-gate.md#to-try-before-it-is-switched-on).

**How it showed.** Listed gateways delivered 32 padded batches a second to each validator. Votes stopped in the second turn.

**The cause.** All of a listed gateway's batches were free until a checkpoint was overdue, which takes two turns.

**The fix.** That exception is deleted. A batch that the validator has not logged pays for its padding, whoever brings it. The same siege then stops no vote, and the log peaks at 2.7 of 16 MiB.
A gateway's fresh payments with no padding are still free. That is [Z470](Z470-a-stock-with-no-padding.md).

**What it cost.** Nothing with the gate off. With it on, an honest batch that is over seven eighths repeats pays from the allowance. That was not measured under load.

**Its test.** `a_siege_by_listed_gateways_stops_no_vote`, in `siege.rs`. It failed before the fix.
