# Z690: A restored folder gave the all-clear for a lost device

> 2027-01-08, `4bd05d1e`. **Fixed.** The all-clear [was removed](../decisions/ids-across-lanes.md#the-all-clear). What follows is of `95b5c09c`.

A phone signs a rival, and the rent behind it, and is lost. Its owner restores the phrase on a new phone, and gives the all-clear there as 1/2 and on the laptop as 2/2.
The new folder had nothing to hide, so it passed. The laptop then paid the rent unasked, and the closed lane could pay it again.

**The fix.** The first numbers, one for each known rival and at least two, are only for folders that themselves signed one of the claims. Both SDKs refuse any other.
So a lane in which only one device has a claim can no longer be cleared.

**What is left.** A backup that has the rival, but not what was signed behind it, looks like the device itself. So does a copy of the other device's folder.
The second could be refused if each number named its rival. The first cannot be told by any wallet. It needs [an opening that lists what the lane may pay](../decisions/ids-across-lanes.md#the-all-clear).

**Tests.** In [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs), `a_restored_folder_gives_no_all_clear_for_a_lost_device` passes. `an_old_backup_gives_no_all_clear_for_a_lost_device` pays twice, and is expected to fail.

## The verdict

This is the verdict of a model that wrote none of the design. **Until its owner gives the all-clear, a wallet is as safe as before. The all-clear itself is the owner's word, and no proof.**
It was not safe as first built, since the refusal of an id invites it, and a restore is the usual answer to a lost phone. With this fix it can stay. What a mistake can cost is at most the hold.
It should be taken back once an opening can list what its lane may pay.

These were only read, and not run:

| Tried | Found |
|---|---|
| A second contest, or gateways that show different claims | The reference names the slot and the claims, so the wallet goes on doubting. |
| A repeated number, or a stranger's link | Refused, or it clears nothing. A wallet of `8cf3c353` would sign such a link. |
| Too small a count | It clears the lane, as the manual warns. A third device's later refusal does not undo that. |
| Two processes in one folder, with different numbers | The check and the signing are not one transaction, so both may pass if another payment comes between their reads. That too is a miscount. |
| Two devices at the same moment | Their all-clears are rivals like any others, and can cost another reserve. |
