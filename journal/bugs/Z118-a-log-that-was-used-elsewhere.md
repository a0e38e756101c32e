# Z118: A service that moved, and is restored on its old machine, denies what it did on the new one

> 2027-01-02, `65a2811`. **Open.**

## How it showed
A service is moved to another machine, and makes an invoice there. The first machine has not rebooted. It gets a backup of the send log and of the database from before the move. The treasury halts, but that invoice gets 404, and not `may_be_forgotten`.
By reading, a payout that was cancelled there is shown as pending too, and is sent once the operator resumes.

## The cause
The first machine's witness and tail end where it last ran, and the tail brings the log back to just that point. So [Z113](Z113-doubt-with-nothing-lost.md) notes no loss.

## The fix
There is none. That machine's disk, memory and database are exactly as if the service had been stopped and never moved, so it must answer both histories alike.
Undoing Z113 would admit the loss in this case. But then every ordinary restore would again leave pending payouts unanswered until the resumption, and every unknown id in doubt for good, which the outside check counts as broken.
Nor would that close it. If the log that was left behind is simply started again, beside a database that is as old, nothing on that machine has gone back at all.

The operator can close it: after a move, reboot the old machine or empty its witnesses' folder. Or keep the database as it is, since books that hold more than the log show the loss.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/machines.rs`, `what_was_done_on_another_machine_is_not_denied` is expected to fail.

## The independent attack
There is no fix to attack. It was reproduced in the attack on Z113.
