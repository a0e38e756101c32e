# J11: Closing a stream withdrew nothing, and a sibling's refusal could be applied to a rival

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

By reading. So was a third fault: a withdrawal was lost if it came while the signature was being checked.

## The cause

The rules were never told that a stream had closed. A withdrawal looked only in the pool. And a sibling's refusal names slots, not transfers.

## The fix

The pool withdraws what closed streams wait for. Withdrawals are remembered until the check ends. A refusal of a slot that was lately withdrawn from that sibling is passed on as `pending`, which is true of any transfer.

## What it cost

With a full queue, a closed stream's transfers stay for up to 4 s. Withdrawals from a sibling are remembered for 8 s, or for 65,536 slots. Links keep their format.

## Tests

`closing_a_stream_takes_its_transfers_out_of_the_queue` and `a_siblings_refusal_is_not_applied_to_a_rival`, in `gateway-rules/tests/gateway/`, and `a_transfer_can_be_withdrawn_while_it_is_checked_and_sent_again`, in `gateway/src/engine/intake.rs`, failed with the fix taken out.

## The independent attack

It held. `through_random_withdrawals_no_sound_transfer_gets_its_rivals_refusal` crosses a home's refusals with withdrawals and closed streams. A real gateway's queue was empty after a stream closed, and after 300 lists that were each withdrawn at once. Another stream could withdraw none of them.
