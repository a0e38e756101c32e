# Z169: A witness that was hidden for one run vouches for an old disk

> 2027-01-02, `f38c1b5`. **Open.**

## How it showed
The service was stopped, and a snapshot taken. Another tmpfs was mounted over the witnesses' folder. The service started, halted as after a reboot, and a payout was cancelled.
Then the mount was taken away, and the snapshot put back. The service did not halt, and sent that payout. This was run with real processes on `bbf38ff`, and on the code of the fixes beside this one.

## The cause
The hidden witness never heard of that run, and the snapshot is just as it remembers.

## The fix
There is none, and none was built for this case. The last start cannot tell: its disk, its memory and the ledger are exactly as if the run had never been, as in [Z118](Z118-a-log-that-was-used-elsewhere.md).
So only the hidden run could act. It cannot reach the witness to [delete it](Z148-a-witness-that-cannot-be-deleted.md), and could only refuse to start whenever its witness is missing within one boot.
But a container that is made anew, or a unit whose folder was cleared, sees just the same, and must be able to start.

Z118's rules cover the cases near it. If the run sent a transfer, or the snapshot is older than the witness and a minute has passed, the service halts and says what it may have forgotten. Both were run with a real mount.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_witness_that_was_hidden_for_one_run_is_not_believed` is expected to fail, on both databases. A link stands for the mount.

## The independent attack
There is no fix to attack. It was shown by the attack on Z148.
