# Z33: A reboot of a quorum was reported as a gap

> 2027-01-02, `8379158`. **Fixed.**

## How it showed

An attack on [K11](K11-a-false-gap.md)'s fix. Four real validators were rebooted, and a subscriber resumed from its cursor. It was shown every payment since the genesis again. Where the start of the logs has been pruned, that is a gap, for every subscriber.

## The cause

Since [V1](V1-old-disk.md), a reboot begins a new incarnation, because the disk may have gone back. A cursor of another incarnation was read from the start of the log.

## The fix

A log already records where it ended at each start. Whether or not the disk went back, what lies before that point is as it ever was. So a validator goes on from the cursor or from that point, whichever is earlier.

A gateway must ask for this, by setting the top bit of the cursor's incarnation. An older gateway needs the whole feed again, since it drops what it had yet to read in the old one. An older validator takes such a cursor for an unknown one, as before.

Anyone can invent cursors of former incarnations, and each may need a poll of its own. The first fix gave up after 32 such polls, and read the rest from the start, so a flood brought the false gap back.
Now none is given up, and their clients take turns. One page serves all of an incarnation's cursors that the validator would answer alike. It serves none that lies further on, which would be set back.

## What it cost

One more poll after each new incarnation. A cursor that an older gateway wrote gains nothing, since it [cannot be trusted](Z34-a-cursor-skipped-its-backlog.md) after a reboot.

A flood of invented cursors now delays a returning subscriber's backlog, and the news of a true gap in it, by about one poll of each validator for each client that came before it. New payments do not wait. A backlog that is pruned meanwhile is reported as a gap, as for any subscriber that is away so long.
So may be a cursor that is older than a restart which the validator no longer finds. It looks in the last 512 MB before its checkpoint, and in all that follows.

## Tests

In `gateway-rules/tests/gateway/feed.rs`: `a_reboot_of_every_validator_is_no_gap`, `a_reboot_is_no_gap_for_a_subscriber_that_was_away_unless_it_has_missed_something` and `what_a_subscriber_had_yet_to_read_before_a_reboot_is_read_after_it`.
`a_moving_subscriber_that_pauses_amid_reboots_is_shown_each_payment_or_a_gap` looks at random for a silent miss.
In `sim/tests/traps/reboots.rs`: `a_place_in_a_feed_outlives_reboots_and_restarts`, and `a_place_in_a_feed_does_not_skip_the_part_that_an_old_disk_has_written_anew`.
Each failed with the fix taken out. Three more failed on the first fix: `a_reboot_is_no_gap_for_a_returning_subscriber_after_hundreds_of_invented_cursors`, `invented_incarnations_delay_a_backlog_and_cause_no_gap` and `an_older_cursor_does_not_set_another_back_after_a_reboot`.
On real processes, the subscriber was now shown only the two payments that came after its cursor.

## The independent attack

The fix caused a silent miss: [Z34](Z34-a-cursor-skipped-its-backlog.md). Once that was mended, 400 random runs of restores, reboots, lost pages, pauses and changes of gateway missed nothing.

On real processes, with `41281c3` as the validators or as the gateway, a subscriber was shown everything again after a reboot, and missed nothing.

By reading: no client's cursor can make a validator suspect its disk ([V1](V1-old-disk.md)). Only a validator's `Follow` does that, and only the suspect's own signature counts as proof. A feed is served only while its validator votes, so no cursor names what a restored disk wrote under its old incarnation.

3,000 honest subscribers came back at once, from 190 places, to 31 scripted validators that had all rebooted. None was told of a gap. The nine whose account had been paid had their backlogs within 3 s, as with no reboot.
Every cursor was level after 61 s, against 45 s. By reading, a cursor costs one hole at each validator, and only while its subscriber is connected.

With the turns, `a_moving_subscriber_that_pauses_amid_reboots_is_shown_each_payment_or_a_gap` passed 400 more seeds.

The body of `between_gateways_that_fall_behind_a_payment_is_shown_or_followed_by_a_gap` moved into a shared function. Its seeds, steps and assertions are the same.
