# M8: A clock that was once ahead switches the daily limit off

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
After one heartbeat with a future date, no payout counted towards the limit.

## The cause
The treasury's day only moves forward, and only payouts dated in that day counted.

## The fix
A payout counts if it is dated in the treasury's day or in the clock's, whichever is earlier. It keeps its own time. The day does not move back, since two clocks that differ would then reset the limit over and over.

## What it cost
The limit does not start again until the wrong date is over. Payouts above it need a second key meanwhile.

## Tests
In `crates/merchant/tests/service/clocks.rs`: `the_daily_limit_holds…`.

## The independent attack
With the day a month ahead, two instances used up the limit, and the database was restored twice. The next payout needed approval each time, on both databases.
