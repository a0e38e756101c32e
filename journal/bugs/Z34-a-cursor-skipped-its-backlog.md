# Z34: Just after a reboot, a subscriber's backlog could be skipped in silence

> 2027-01-02, `237b330`. **Partly fixed.**

## How it showed

An attack on [Z33](Z33-a-reboot-was-a-gap.md)'s fix, with scripted validators. A subscriber was reading a long backlog when they all rebooted, and the page with its newest payment was late.
If it then paused, or resumed from its cursor, it was never shown the rest of the backlog, and was told of no gap.

## The cause

A gateway merges a subscriber's places in a feed by taking the least, and a former incarnation sorts first. That was right while a former incarnation meant "from the start".
Since Z33 it means "from this index". So index 300 of the former incarnation won over index 80 of the new one, and what lay between was passed over.

## The fix

Places are merged by taking the lesser incarnation and the lesser index: in a cursor, in a hole and in a loss.

## What it cost

Nothing.

**What is left.** An older gateway still writes such a cursor, and a new one cannot tell it from its own. By reading, it takes upgraded validators that reboot together, and a subscriber that moves from an older gateway to a new one at that moment.
New cursors could carry a mark, with unmarked ones read from the start. That was considered, and not built: it would bring Z33's false gap back for every cursor that is stored before the upgrade.

## Tests

In `core/tests/gateway/feed.rs`, `a_cursor_from_just_after_a_reboot_skips_none_of_the_backlog` and `nor_does_a_subscriber_that_pauses_then` both failed before the fix.
`no_payment_is_missed_through_restores_reboots_and_lost_pages` looks at random for others. It passed 400 seeds, and runs 12.
`nor_does_a_cursor_that_an_older_gateway_wrote_then` shows what is left, with a cursor written by hand, and is expected to fail.

## The independent attack

None yet.
