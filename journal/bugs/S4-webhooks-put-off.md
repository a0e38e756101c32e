# S4: Webhooks that failed under a fast clock wait for that date

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A retry was stored for next month, and did not come once the clock was right.

## The cause
The time of a retry was trusted, however far off.

## The fix
Every five seconds, an event that is due later than the pause for its number of attempts allows is made due.

## What it cost
One query every five seconds.

## Tests
In `crates/merchant/tests/service/clocks.rs`: `a_webhook_is_delivered_once_the_clock_is_right_again`, with an error of one hour.
