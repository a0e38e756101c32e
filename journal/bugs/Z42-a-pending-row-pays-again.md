# Z42: An old folder sends a pending row that another copy has paid

> 2027-01-02, `f5de1a1`. **Partly fixed.**

## How it showed
A wallet signed `coffee` for slot 0 and `rent` for slot 1, and died. A restored copy paid the rent in slot 0. The old folder then finished its rows, and so paid the rent again in slot 1.

## The cause
A wallet reviews a payment before it signs it, and never before it sends it. It takes two rows pending at once, which the TypeScript wallet never signs.

The second transfer is valid for as long as its slot is open, so no wallet can stop someone else who holds it.

## The fix
A wallet that is opened with pending rows first reads the account, and decides the rows in settled slots. If one of the transfers that beat them has the stamp of a later row, that row is held back, and the error says to use the other copy.
The folder works again once the other copy has used that slot.

Four cases are left:
- The row has no stamp. A transfer that looks the same may then be another payment, and holding the row back on a guess would stop a folder with no way to give the user's word.
- No gateway or indexer shows the transfer that beat the earlier row.
- The process that signed the rows is still running.
- The other copy pays after the old folder has read the account, and before its rows arrive. Pausing `finish` there paid the rent twice.

## What it cost
Sending rows that an earlier command left pending takes one or two more quorum reads, if any is stamped.

## Tests
`an_old_folder_does_not_send_a_pending_row_that_another_copy_paid_in_an_earlier_slot`, in `cli/tests/restoring.rs`, which failed before the fix.
`a_pending_row_with_a_reference_of_its_own_does_not_repeat_another_copys_payment`, in `client/tests/sdk/wallet.rs`, shows the first case that is left, and is expected to fail.

## The independent attack
The wallet looked for the stamp only in the last 4,096 slots. With 4,098 rows pending, it sent the last although another copy had paid it in slot 0. It now looks at every slot.
`an_old_folder_holds_back_a_repeat_that_lies_more_than_a_run_later`, in `cli/tests/restoring.rs`, failed before that fix. The attack also found the fourth case above.
