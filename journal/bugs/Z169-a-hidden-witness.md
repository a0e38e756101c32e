# Z169: A witness that was hidden for one run vouches for an old disk

> 2027-01-03, `3287250`. **Fixed** on 2027-01-08, by [a send log in a shared table](../decisions/a-shared-send-log.md), with which the tests below pass. Its test is now `a_cancellation_holds_though_the_witness_was_out_of_reach_for_its_run`. The rest of this page is about a log in files, where it is a stated limit.

## How it showed
The service was stopped, and a snapshot taken. Another tmpfs was mounted over the witnesses' folder. The service started, halted as after a reboot, and a payout was cancelled.
Then the mount was taken away, and the snapshot put back. The service did not halt, and sent that payout. This was run with real processes on `bbf38ff`, and on the code of the fixes beside this one.

## The cause
The hidden witness never heard of that run, and the snapshot is just as it remembers.

## The fix
Only a link is dealt with. The log now notes the witness's real path, through no link (`real_path` in `witness.rs`). So if the folder is a link that has come to lead elsewhere, the start deletes the old witness, as after any change of folder.

A mount still hides it. The last start cannot tell: its disk, its memory and the ledger are exactly as if the run had never been, as in [Z118](Z118-a-log-that-was-used-elsewhere.md).
So only the hidden run could act. It cannot reach the witness to [delete it](Z148-a-witness-that-cannot-be-deleted.md), so it would have to refuse to start, or to cancel.
To refuse whenever the witness is missing within one boot would also stop a container that is made anew, or a unit whose folder was cleared.

Two narrower rules were built. In the first, the log notes the boot and the folder's device, and a start with no witness refuses if `/proc/self/mountinfo` still lists that device beneath the folder.
In the second it notes the mount itself. A start refuses if that is covered, and deletes the witness if the mount is now somewhere else.
They were run in the tests' harness with real mounts, the first on SQLite and the second on both databases:

| For one run | As in the code | Noting the device | Noting the mount |
|---|---|---|---|
| A tmpfs covers the folder | **The cancelled payout was sent** | It refused to start, and paid once that was taken away | The same |
| A folder of the same device is bound over it | **Sent** | **Sent** | It refused, and paid afterwards |
| The old tmpfs is moved away, and a new one takes its place | **Sent** | **Sent** | It started, and the payout was never sent |
| The old tmpfs is gone for good, as in a container that is made anew | It started | It started | It started |
| The folder is emptied, and rightly given a tmpfs of its own | It started | **It refused to start** | **It refused to start** |

Neither was kept. Both stop that honest start, since a process cannot see whether anything lies beneath a mount. The deleting alone would stop none, but needs a new file in the send log, for the least likely route.
No such rule closes a mount that is out of the process's sight: that looks just like a container that is made anew.

Z118's rules cover the cases near it. If the run sent a transfer, or the snapshot is older than the witness and a minute has passed, the service halts and says what it may have forgotten. Both were run with a real mount.

## What it cost
If a link is changed and the witness at its old target cannot be deleted, the service does not start, as after any change of folder.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_witness_that_was_hidden_for_one_run_is_not_believed` changes a link, and failed before the fix.
`nor_is_one_that_was_out_of_reach_for_one_run` is expected to fail, on both databases. A folder that is moved aside stands for the mount.

## The independent attack
An independent model ran real processes whose witnesses' folder was behind a link, as `/var/run` is. A send log of `8fbde3f`, and one of `dce7b7c`, were upgraded in place.
Then came kills, a restored backup and an empty database. The treasury was signing after each, and the log noted the real path. Nothing was found. Mounts were not tried again.

The bug was shown by the attack on Z148.
