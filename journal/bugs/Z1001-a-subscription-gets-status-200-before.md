# Z1001: A subscription gets status 200 before it has begun, and skips payments with no gap

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A gateway restarted while it was cut off. A subscriber with no cursor got status 200 at once, and was then paid three times. Its feed showed none of those, and no gap.

## The cause

Such a feed begins only once a quorum has said where its feeds end. The driver admitted it before that.

## The fix

The status waits for the feed's first event. A feed that cannot begin within 5 s gets 503. To begin it with a gap was the other option, but that would warn every subscriber of a gateway that has just started.

## What it cost

A browser's `EventSource` does not try again after a 503, as it does not after a 429.

## Tests

`a_subscription_that_cannot_begin_is_refused` in `gateway-rules/tests/gateway/feed.rs`, and `a_feed_has_status_200_only_once_it_has_begun` in `cli/tests/gateway/starting.rs`.
