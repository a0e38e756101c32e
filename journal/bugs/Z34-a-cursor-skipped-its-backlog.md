# Z34: Just after a reboot, a subscriber's backlog could be skipped in silence

> 2027-01-02, `971d717`. **Fixed.**

## How it showed

An attack on [Z33](Z33-a-reboot-was-a-gap.md)'s fix, with scripted validators. A subscriber was reading a long backlog when they all rebooted, and the page with its newest payment was late.
If it then paused, or resumed from its cursor, it was never shown the rest of the backlog, and was told of no gap.

## The cause

A gateway merges a subscriber's places in a feed by taking the least, and a former incarnation sorts first. That was right while a former incarnation meant "from the start".
Since Z33 it means "from this index". So index 300 of the former incarnation won over index 80 of the new one, and what lay between was passed over.

## The fix

Places are merged by taking the lesser incarnation and the lesser index: in a cursor, in a hole and in a loss.

An older gateway still merges in the old way. So a new one marks each place that it writes, with a zero before the index: `3.0.0300`. An older gateway reads that as the same number.
An unmarked place holds only if the validator, asked after the subscriber came, is still in that incarnation. Otherwise its feed is read from the start.
Until that answer, the cursor stays at that place, unmarked. So a gateway that has yet to hear of a reboot cannot pass a bad place on as a good one.

## What it cost

One byte of cursor for each validator. After a reboot, a cursor that an older gateway wrote is treated as it was before Z33: payments are shown again, or there is a gap if a quorum has pruned its logs, although nothing was missed.
That includes cursors stored before the upgrade. A few seconds at a new gateway, before the reboot, exchange one for a marked one.

## Tests

In `gateway-rules/tests/gateway/feed.rs`, `a_cursor_from_just_after_a_reboot_skips_none_of_the_backlog` and `a_subscriber_that_pauses_just_after_a_reboot_skips_none_of_the_backlog` both failed before the new merge.
`no_payment_is_missed_through_restores_reboots_and_lost_pages` looks at random for others. It passed 400 seeds before cursors were marked, and runs 12.

`an_older_gateways_cursor_from_just_after_a_reboot_skips_no_backlog_in_silence` failed before the mark. It, `a_cursor_skips_no_backlog_at_or_by_way_of_a_gateway_that_has_not_heard_of_a_reboot` and `an_older_gateways_cursor_holds_until_a_reboot` all fail if every cursor is taken as marked. The last shows the good path and the price.
Their older cursors are written by hand. A real gateway of `41281c3` was given a cursor with marks, and resumed from the same places.

## The independent attack

A reviewing model read the merge (`971d717`) against the validator's side, for cursors, holes, losses and polls under way, and found no miss after reboots or restores. The same reviewing model then added the mark.

Another attacked that. `a_flood_of_unmarked_cursors_hides_nothing` sends 500, of former, current and later incarnations, around a marked one: its subscriber missed nothing, and was told of no gap.
A second restore did make the merge miss a payment: [Z37](Z37-a-second-restore-hid-a-payment.md). Cursors of later incarnations led to [Z36](Z36-a-cursor-delayed-new-payments.md).
