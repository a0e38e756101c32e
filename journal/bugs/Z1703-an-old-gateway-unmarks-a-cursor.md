# Z1703: After a gap, one event from an older gateway makes a feed skip an archive

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. Three validators had pruned, and the archive was paused. A subscriber was told of a gap, took one event from a gateway of `d4ce3c25`, and returned. Of 2,893 payments, 120 never came once the archive went on. Each could be fetched by its slot.

## The cause

[Z1000's fix](Z1000-after-a-gap-the-feed-stops.md) marks in the cursor which feeds must still be read. An older gateway writes the cursor back without the mark.

## The fix

A cursor now begins with a zero, which says that its marks are whole. An older gateway drops that too, and then every feed is needed.

## What it cost

A subscriber that comes from an older gateway has every validator's log read from its cursor, once. It keeps a hole open for each dark validator.

## Tests

`after_a_gap_an_archive_is_still_read_with_a_cursor_from_an_older_gateway` in `gateway-rules/tests/gateway/feed.rs`.
