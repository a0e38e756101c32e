# Z302: A restored row lets a displaced process vote again

> 2027-01-08, `bab063bd`. **Open.**

## How it showed

In the simulator, in [a review](../incidents/attacking-doubts-and-anchors.md). The guide said that the database alone may safely go back. A validator is paused. Its standby claims the row, recovers, votes for a payment, and dies.
The row is restored to what it was before the claim, as a failover to a replica that lags would do. The old process wakes, finds its own head there, and votes for the rival. No disk or memory ever went back.

## The cause

After a takeover, the displaced process is an old copy, though nobody restored it. Only the row knew that.

## Why it is open

All that the process can see is as it would be after a mere pause. Only peers know better, and they expose it once one follows its log from beyond the end, which may be too late.
It could doubt its disk whenever the row has gone unconfirmed for as long as a claim takes. But then every outage of the database would be a reboot without an anchor. PostgreSQL's timeline would show a failover, though not a restored dump. Neither was built.
The guide now says to end the old process and delete its store.

## Tests

`a_restored_row_does_not_let_a_displaced_process_vote_again`, in `traps/anchors.rs`, is expected to fail. The test before it leaves the row alone, and gets no vote.
