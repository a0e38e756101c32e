# Z36: One invented cursor delayed everyone's new payments

> 2027-01-02, `8379158`. **Fixed.**

## How it showed

In an attack on [Z34](Z34-a-cursor-skipped-its-backlog.md)'s fix, with scripted validators. A stranger subscribed with a cursor of an incarnation that had not begun. Another subscriber's next payment, which takes a tenth of a second, had not come after 400 ms.

## The cause

Such a cursor counts as ahead of the gateway. Once the validator shows that it is no place in its feed, that feed is read from the start.
At the fast sources that was done by the poll for new payments, which begins at the earliest place that anyone needs. So everyone waited for a whole log to be read, or for a slow source.

## The fix

A subscriber that was ahead joins that poll only if its place lies in the page that has just passed it. Otherwise it goes to the backlog.

## What it cost

Nothing that we know of.

## Tests

`a_cursor_of_a_later_incarnation_does_not_delay_others_new_payments`, in `gateway-rules/tests/gateway/feed.rs`, failed before the fix. It also checks that such a cursor is still shown every payment.

## The independent attack

It held. `no_invented_cursor_delays_others_new_payments_after_a_reboot_or_a_restore` sends 768 cursors, each from its own client: of former, current and later incarnations, marked and not, from the feed's start to beyond its end.
They come while the gateway has yet to hear of a reboot or a restore of every validator, and while it finds out. Each new payment was shown within 400 ms.
The same reviewing model found [Z185](Z185-a-loss-from-a-strangers-place.md) nearby, which this fix did not cause.
