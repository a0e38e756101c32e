# Z169: A witness that was hidden for one run vouches for an old disk

> 2027-01-02, `f38c1b5`. **Open.**

## How it showed
The service was stopped, and a snapshot taken. Another tmpfs was mounted over the witnesses' folder. The service started, halted as after a reboot, and a payout was cancelled.
Then the mount was taken away, and the snapshot put back. The service did not halt, and sent that payout. This was run with real processes on `bbf38ff`, and on the code of the fixes beside this one.

## The cause
The hidden witness never heard of that run, and the snapshot is just as it remembers.

## The fix
There is none in the code. The last start cannot tell: its disk, its memory and the ledger are exactly as if the run had never been, as in [Z118](Z118-a-log-that-was-used-elsewhere.md).
So only the hidden run could act. It cannot reach the witness to [delete it](Z148-a-witness-that-cannot-be-deleted.md), so it would have to refuse to start, or to cancel.
To refuse whenever the witness is missing within one boot would also stop a container that is made anew, or a unit whose folder was cleared.

An independent reviewer built a narrower rule. The log notes the boot, and the folder's path and device. A start with no witness refuses if that path is now on another device, while `/proc/self/mountinfo` still lists the old one beneath it.
It was run in the tests' harness on SQLite, with real mounts:

| For one run | With that rule |
|---|---|
| A tmpfs covers the folder | It refused to start, and paid once that was taken away. Without the rule, the cancelled payout was sent. |
| A folder of the same device is bound over it | **The cancelled payout was sent.** |
| The folder is a link that leads elsewhere, as in the test | **It was sent.** |
| The old tmpfs is moved away, and a new one takes its place | **It was sent.** |
| The old tmpfs is gone for good, as in a container that is made anew | It started, as it must. |
| The folder is emptied, and rightly given a tmpfs of its own | **It refused to start,** though nothing was hidden. |

So it closed one route of four, and stopped an honest start. It was not kept. Noting the mount and the link's target too might close two more, and was not built.
No such rule closes a mount that is out of the process's sight: that looks just like a container that is made anew.

Z118's rules cover the cases near it. If the run sent a transfer, or the snapshot is older than the witness and a minute has passed, the service halts and says what it may have forgotten. Both were run with a real mount.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_witness_that_was_hidden_for_one_run_is_not_believed` is expected to fail, on both databases. A link stands for the mount.

## The independent attack
There is no fix to attack. It was shown by the attack on Z148.
