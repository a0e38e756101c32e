# Z50: A snapshot that takes the database and the send log back together goes unnoticed

> 2027-01-02, `5f70f71`. **Partly fixed.**

## How it showed
A payout is cancelled, and the machine's disk is put back as it was before. The payout is sent. A slot whose transfer only a gateway holds is signed again.

## The cause
No record of either is left, and neither reached the network. The disk is exactly that of a machine which was switched off at the time of the snapshot.

## The fix
The loss is now noticed before anything is signed. Each send log has a witness in memory, sealed with the boot's id, as a validator's log has (`witness.rs`).

| At a start | The treasury |
|---|---|
| The log is as long as its witness says | Signs |
| The log has never had a witness: a first start, or an upgrade | Signs |
| The log is shorter | Halts |
| A witness is there, and its log is gone | Awaits that instance |
| There is no witness, as after a reboot | Halts, and `/health` says why. It signs if `disk_never_goes_back` is set, or if PostgreSQL has run on elsewhere and holds exactly this log |

The halt is logged, so it outlasts a further restore. A log that went back alone notes its gap, and books that later need those entries halt.

**What is left.** What both records forgot is gone: invoices are unknown, and a cancelled payout is pending again until the operator cancels it once more. So the outside check's `merchant-old-machine` still breaks `D2/merchant-goes-back` and `D3/invoice-forgotten`. Keeping the entries in memory too might pass that act, but would help no machine that boots from a snapshot.

Nothing is noticed if the machine's memory goes back with its disk, or if it boots from a snapshot that is older than its first witness. Every bit of such a machine is as it once rightly was, so no program on it can tell. Only a record elsewhere closes these, and PostgreSQL on another machine is one.

## What it cost
With SQLite, or PostgreSQL on the same machine, **each reboot stops payouts and refunds until an operator resumes,** unless that setting is made. Invoices and deposits go on. Each entry and each run costs two small writes to memory.

## Tests
In `crates/merchant/tests/service/restores.rs`, `a_cancellation_holds_through_a_snapshot_of_the_whole_machine` was expected to fail, and now passes unchanged. `machines.rs` has the reboot, the slot, the setting, a copied witness, a vanished log, the further restore and the gap. Those failed with their rules taken out.
`a_cancellation_holds_through_a_snapshot_of_the_machines_memory_too` is expected to fail.

## The independent attack
None yet of the witness. The network's knowledge of used slots is tested by `a_transfer_that_a_snapshot_of_the_whole_machine_forgot_halts_the_treasury`.
