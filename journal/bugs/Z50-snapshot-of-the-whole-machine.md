# Z50: A snapshot that takes the database and the send log back together goes unnoticed

> 2027-01-02, `1fad841`. **No fix is possible.**

## How it showed
A payout is cancelled, and the machine's disk is put back as it was before. The payout is sent.

## The cause
No record of the cancellation is left, and it never reached the network. The disk is exactly that of a machine which was switched off at the time of the snapshot.

## The fix
Files that were copied back are noticed ([M1](M1-lost-send-log-on-sqlite.md)), and so is any transfer that was confirmed since. Beyond that, the service could only halt at every start. The guide says to run `lantern merchant halt` before starting a restored machine.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/restores.rs`: `a_cancellation_holds_through_a_snapshot_of_the_whole_machine` is expected to fail.
