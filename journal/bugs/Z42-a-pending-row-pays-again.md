# Z42: An old folder sends a pending row that another copy has paid

> 2027-01-02, `835f58a`. **Partly fixed.**

## How it showed
A wallet signed `coffee` for slot 0 and `rent` for slot 1, and died. A restored copy paid the rent in slot 0. The old folder then finished its rows, and so paid the rent again in slot 1.

## The cause
A wallet reviewed a payment before it signed it, and never before it sent it. It takes two rows pending at once, which the TypeScript SDK and the browser wallet never sign.

## The fix
A named row is now sent only once the wallet has seen what took each slot before it. No pause can outdate that: another copy can then pay only in the row's own slot, where one of the two loses, or in a later one, after it has seen the row.

The outbox notes which slots were undecided when its pending rows were signed. A row is held back, as `pending`, in three cases:

| One of those slots holds | It goes |
|---|---|
| The row's stamp | Never. The folder works again once another copy has used the row's slot. |
| A transfer from elsewhere that looks the same | After `lantern finish --not-paid-before`, or once its own slot is settled |
| A transfer that nobody shows | The same, or once its receipt is found |

Two kinds of run still go out together. One is a payout: every copy pays its rows in the same order, so none can have a row in an earlier slot than a run that began at the next one. The other is any run of over 16 rows, which is checked after a fresh read.

**What is left** is a run that is already on its way, or that a gateway sits on, when another copy pays one of its later rows. For a payout, that takes an earlier row that has nothing to do with it, or both copies' runs in flight at once.
No wallet can prevent this and also pay many in one round trip. A transfer is valid whatever took the slots before it. So whoever holds the second of two can put it through after another copy has used the first slot,
and that copy cannot see it ([K4](K4-a-restore-signs-a-rival.md)). The only cures are one round trip for each row, which is 29 minutes for a run of 4,096 at 430 ms, or a transfer that names the one before it, which is a new protocol.

## What it cost
Up to 16 named payments that are pending together take a round trip each, where they shared one. Those left by an earlier command take a read each too. A longer run takes one more read, unless it is a payout's.
The outbox's format is now 5.

## Tests
In `client/tests/sdk/copies.rs`, `wherever_an_old_folder_is_paused_its_pending_rows_repeat_nothing` and `nor_do_they_in_the_process_that_signed_them` pause the sender at each of its waits. `a_row_that_may_be_a_repeat_waits_for_the_users_word` covers a look-alike and a missing receipt.
They failed before the fix, as did `a_pending_row_with_a_reference_of_its_own_does_not_repeat_another_copys_payment`. Two tests in `cli/tests/restoring.rs` cover the command.
`nor_do_they_in_a_long_run` shows what is left, and is expected to fail.

## The independent attack
The first fix looked for the stamp only in the last 4,096 slots, and `an_old_folder_holds_back_a_repeat_that_lies_more_than_a_run_later` paid twice. That mend, `ed3d29f`, was attacked in turn by pausing the sender at each wait, which paid twice too.
The present fix has not been attacked independently.
