# Z64: The merchant service says that it is healthy before it knows

> 2027-01-02, `15d4b1c`. **Fixed.**

## How it showed

A merchant service was down while validators pruned payments to it. It reported the missing sum 27 s after its start, and until then `/health` said ok.

## The cause

A comparison with a quorum counted for a minute, even if it was from before the start, or a later read had found the books short and a search was under way.

## The fix

After its start an instance waits for the next comparison, and after it begins a search, for its own. Until then `/health` is status 503, and says that it is not known yet whether the books hold every payment.

## What it cost

`/health` fails for a moment after each start, and for as long as a search lasts. So two instances can differ for a while.

## Tests

`health_is_not_ok_before_the_books_are_known_to_be_whole`, which fails without the fix.

## The independent attack

It found [Z84](Z84-a-late-read-ends-the-alarm.md): with two instances, one's late read made the other say ok. A read from before an instance's start did not, since a start voids it.
