# Z42: An old folder sends a pending row that another copy has paid

> 2027-01-02, `247a73a`. **Fixed.**

## How it showed
A wallet signed `coffee` for slot 0 and `rent` for slot 1, and died. A restored copy paid the rent in slot 0. The old folder then finished its rows, and so paid the rent again in slot 1.

## The cause
A transfer is valid whatever takes the slots before it. A wallet reviewed a payment before it signed it, and never before it sent it. It takes two rows pending at once, which the TypeScript SDK and the browser wallet never sign.

## The fix
A named row leaves the folder only once the wallet has seen what took each slot before it. No pause can outdate that: another copy can then pay only in the row's own slot, where one of the two loses, or in a later one, after it has seen the row.

A payout cannot afford a round trip for each row. It is signed in runs of 4,096, and every copy divides it alike. **The first row of a run goes alone, and its slot gives each later row a home:** the second row's is the next slot, and so on.
That first row is paid once, and any copy sees it before it signs for a later slot. So all agree on the homes.

- Rows go together only in their homes. Two copies that do so sign the same bytes.
- A row that lies after its home goes alone, so the wallet has seen what took its home.
- A row that would lie before its home is not sent, since another copy's may still be on its way.
- A run has no homes, and goes one row at a time, if one of its rows was or may have been paid before its first, or has no key.

A row is held back, as `pending`, if a slot that was undecided when it was signed holds one of these:

| That slot holds | The row goes |
|---|---|
| The row's stamp | Never. The folder works again once another copy has used the row's slot. |
| The first row of the same run, from another copy, later than it lay here. In an older outbox, any beaten row may be that first row | The same |
| A transfer from elsewhere that looks the same | After `lantern finish --not-paid-before`, once for each such row, or once its own slot is settled |
| A transfer that nobody shows | After that word, or once its receipt is found |

This binds only copies that have the fix. What `8fbde3f` has already sent stays valid.

## What it cost
- **Named payments take a round trip each,** which is 2.3 a second at 430 ms. That includes a Rust caller's `pay_all` without `in_order`, its concurrent calls of `pay` with keys, and rows that an older outbox left pending.
- A payout takes one more round trip for each 4,096 rows.
- If another payment comes in the middle of a run, the rest of that run goes one at a time: up to 29 minutes at 430 ms. That takes a restored or second copy, or rows that are added to a finished payout. A stake would be such a payment, so a payout that resumes within a run is offered none.
- A run cannot be added to while its first row is pending, or if one of its rows was beaten.
- The outbox's format is 6. One test now sends 4,096 rows one at a time, which took over a minute on a loaded machine.

## Tests
All but three, in `cli/tests`, are in `client/tests/sdk/copies.rs`. `wherever_an_old_folder_is_paused_its_pending_rows_repeat_nothing`, `pending_rows_repeat_nothing_wherever_the_process_that_signed_them_is_paused` and `pending_rows_of_a_long_run_repeat_nothing_wherever_an_old_folder_is_paused` pause the sender at each of its waits. The last was expected to fail, and has the same body.
`two_copies_payouts_in_flight_at_once_repeat_no_row` has a gateway sit on both copies' runs, and checks that no choice among them pays a row twice. Two more cover rows that would lie before their homes.
`a_payouts_rows_go_together_after_the_first_even_in_a_restored_copy` shows the good path.

## The independent attack
The first fix looked for the stamp only in the last 4,096 slots. The second paid twice if the sender was paused. The third, `835f58a`, still sent payouts and runs of over 16 rows together, and two copies' payouts could then repeat a row. Its reviewing model wrote the homes.

That reviewing model also found that `finish --not-paid-before` released every look-alike, where the message had named one. `the_word_for_one_held_row_releases_no_other` failed before that was mended. An outbox in the format of `8fbde3f`, with rows pending, paid each once.

A second reviewing model attacked the homes, and found four ways to pay a row twice. Each has a test in `copies.rs` that failed before it was mended.

| What happened | Its test |
|---|---|
| A beaten first row was paid after the second. The copy that paid it had the rest in slots before their homes, and a third copy used those homes. | `a_first_row_that_was_paid_late_gives_no_homes` |
| The same, in a folder that had signed its run behind pending payments, and so had not seen the second row paid. | `a_first_row_that_was_signed_before_it_could_be_seen_to_be_late_gives_no_homes` |
| An upgraded outbox had no record of its runs, and sent rows before their homes. | `an_upgraded_outbox_sends_no_row_before_its_home` |
| A Rust list began with a row that had no key. Each copy paid that anew, and so had homes of its own. | `a_first_row_with_no_key_gives_no_homes` |

A payout that had grown also bought a stake, which is gone for good, and which itself made the added rows go one at a time. `a_payout_buys_no_stake_that_would_move_its_rows_from_their_homes`, in `cli/tests/stakes.rs`, failed before that was mended.

After that, 1,051 random histories of three copies repeated no row. They mixed three lengths of list, other payments, restores and a gateway that sat on rows. A like search had missed the four above, so this is weak evidence.
A payout by the real binary of `41281c3` was killed with 600 rows pending. The new one, killed twice more, paid each once. So did three copies that took turns at 5,000 rows, and were killed six times.
The merchant service and the lab do not use `Wallet`, and the demo's faucet pays with no key, so none of them is slower.

A third reviewing model attacked those last fixes with the real command, and found nothing. In 103 random histories, three folders paid three lengths of one file and other payments, were copied over each other,
and met gateways that refused every transfer or every stream. No row was paid twice, and every payout that succeeded had paid all its rows. Those gateways never passed on later what they had refused.
Two processes on one folder paid 13,000 rows once, and so did a killed folder, a restored one and an old copy in turn. A folder of `8fbde3f` with 401 payments pending paid each once.
In TypeScript, 12 random histories of three stores, with hidden locks and pruned receipts, paid no order twice.
