# Z1891: A crowded queue stops, though senders wait and its window is free

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it by reading, as a tester. Eleven crowds on real processes did not show it.

## The cause

A client with many stuck runs loses its turns by rest. If only such clients' senders were left when that order had its turn, nobody went until a new sender came.

## The fix

That turn then goes by client.

## What it cost

Nothing.

## Tests

`a_crowd_in_which_all_have_lost_their_turns_by_rest_goes_by_client` in `gateway-rules/src/queue.rs`.
