# Z1000: After a gap, the feed stops reading an archive, so payments that it keeps never come

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. One validator of four was an archive, and the others had pruned. A subscriber asked for `cursor=oldest`, and got a `gap`. The gateway then moved its cursor to the end of the archive's log, unread. 25,805 of 32,000 payments never came.

## The cause

A gap ends the subscriber's losses. Those who had pruned then passed an audit, and the audit dropped the archive's unread stretch.

## The fix

After a gap each feed is *needed* until it has been read, and no audit drops a needed hole.

A note in the gateway alone would not do, since the next gateway's audit would drop the same hole. So the cursor carries it, as a zero before the incarnation, which older gateways read past. Never to drop a hole was the other option. Every long absence would then read every validator's log.

## What it cost

After a gap, every validator's log is read for that subscriber, at the rate of slow sources. A cursor that passes through an older gateway loses its marks.

## Tests

`after_a_gap_an_archive_is_still_read_here_or_at_the_next_gateway` in `gateway-rules/tests/gateway/feed.rs`.
