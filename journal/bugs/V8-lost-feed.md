# V8: A restart waits on a peer's lost feed for as long as payments flow

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, a peer reported, and then recovered before the asker had followed it. Under steady load the asker was still joining two minutes later.

## The cause

It asked again only when it lacked nothing of that feed, which under load is never.

## The fix

It also asks again when its cursor in that feed is of a later incarnation than the report.

## What it cost

Nothing.

## Tests

`a_restart_asks_again_of_a_peer_that_has_recovered_since_it_reported`.

## The independent attack

The test passed with the fix taken out: the asker got the lost feed's entries from other peers before it saw that the feed was lost. It is now cut off from those for three seconds, and without the fix it is still joining after two minutes.
