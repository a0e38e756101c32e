# Z1807: A stranger's replay has the gateway drop that payer's new transfer

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester. A stranger filled its own room for refused transfers, and kept replaying a payer's last transfer. The payer's next got `pending` 165 times in 35 s, and never settled.

## The cause

The replay led the run, and was refused. Its client had no room for that, so the whole sender was dropped, before any lookup could show the replay for what it was.

## The fix

If a validator says that the slot is settled, any client that waits for the sender's last transfer can stand in. It is charged for one transfer.

## What it cost

A client can so keep a longer run stalled than it is charged for, until the lookup ends.

## Tests

`a_replay_by_a_stranger_with_no_room_does_not_drop_the_payers_new_transfer` in `gateway-rules/tests/gateway/paying.rs`.
