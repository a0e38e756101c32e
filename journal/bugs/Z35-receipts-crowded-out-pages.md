# Z35: Requests for receipts could have a feed's pages dropped

> 2027-01-02, `237b330`. **Fixed.**

## How it showed

By reading [Z32](Z32-a-busy-gateway-lost-its-links.md)'s fix, and then in a test of one link. It was not tried on real processes.

## The cause

Receipts and pages shared one room, and a long page fits only when little else waits. Any client can ask for padded receipts, and so keep that room in use.
A dropped page is asked for again after 3 s, and could meet the same fate for as long as the requests went on.

## The fix

Pages have a room apart from receipts.

## What it cost

Up to 4 MiB more for each link, or one longest answer.

## Tests

`no_page_is_dropped_for_the_sake_of_receipts`, in `gateway/src/engine/links.rs`, failed before the fix.

## The independent attack

By reading: a link has at most two polls for pages at a time, so only a backlog's page can crowd out one with new payments, which is then asked for again. No dropped page moves a cursor.
[Ten attacks at once](../runs/attacking-a-gateway.md#once-more-on-8379158) included floods of both kinds, and memory stayed bounded. No honest subscriber was timed in those runs.
