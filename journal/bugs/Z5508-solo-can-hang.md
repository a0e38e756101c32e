# Z5508: The lab's `solo` can hang after a backlog

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that measured the limits of 0.3.0.

In two of twelve runs with reads and a tenth of a core, some payments never ended, once with no switch on. In that one the validator was idle. `on_vote`, in `solo/gateway.rs`, takes only whole votes. So two batches that fund each other probably wait for ever (argued).

No fix has landed, and no test in CI shows it.
