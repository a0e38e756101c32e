# Z50: A snapshot that takes the database and the send log back together goes unnoticed

> 2027-01-02, `1fad841`. **Open.**

## How it showed
A payout is cancelled, and the machine's disk is put back as it was before. The payout is sent.

## The cause
No record of the cancellation is left, and it never reached the network. The disk is exactly that of a machine which was switched off at the time of the snapshot.

## The fix
Files that were copied back are noticed ([M1](M1-lost-send-log-on-sqlite.md)), and so is any transfer that was confirmed since. Beyond that, with nothing but its own machine, the service could only halt at every start. The guide says to run `lantern merchant halt` before starting a restored machine.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/restores.rs`: `a_cancellation_holds_through_a_snapshot_of_the_whole_machine` is expected to fail.

## The independent attack
The network does know which slots were used, and the service asks it: `a_transfer_that_a_snapshot_of_the_whole_machine_forgot_halts_the_treasury` shows a halt, and nothing paid twice. It knows nothing of a cancellation, or of a signature that only a gateway holds, so that slot can be signed twice too.

The page said that no fix is possible. That is true only while the service keeps no record off its machine. A copy of the log elsewhere would close it, and has not been tried. A database on another machine already is such a record.
