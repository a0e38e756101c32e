# G8: Asking for a padded receipt took gigabytes

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

One address asked 1,900 times for a receipt of 6.6 MB, and the gateway held up to 2,276 MiB.

## The cause

Each answer was made before it was charged, on the threads that carry votes.

## The fix

An answer over 64 KB, or such an event of the feed, first takes its room, and is then made on one of three threads. It waits 2 s for that room and evicts stalled readers, so those cannot keep others from long receipts. At most 32 wait so.

`Receipt::longest` now says how long a valid receipt can be. With 100 validators that is a little over the 24 MiB that a gateway took, so it takes that much.

By reading, the votes that are kept to catch double voters could be padded too. They are now limited to 32 MiB.

## What it cost

With no room, a request for a long receipt gets 429, and a payment 202.

## Tests

`many_requests_for_long_receipts_take_no_more_than_their_budget`, in `cli/tests/gateway/exhaustion.rs`, is the first attack at a smaller scale. It held 562 MiB with the fix taken out, and 105 with it. `protocol/tests/protocol/longest.rs` checks the bound. A unit test in `gateway/evidence.rs` checks the limits on kept votes, and fails without the one in bytes.

## The independent attack

Outside testing's own test passes at its full size: 31 validators, 1,900 requests, and another's payment within 3 s. A look at a frozen account was a long answer that this fix did not cover ([Z30](Z30-a-shared-answer-was-copied.md)).
