# Z3201: A feed beyond a gateway's cap gave no event and no error

> 2027-01-10, `806db036`. Rank 2. **Fixed.**

## How it showed

A model, as an exchange's engineer, opened 98 feeds of 1,024 accounts at one gateway, in Python. 82 were silent for 60 s.

## The cause

The gateway said `overloaded`, as it does in a passing flood, and each SDK waits that out.

## The fix

A list that does not fit gets `too_large`. If every gateway says so in turn, Python and TypeScript raise it, and so does Rust's `next_or_refusal`. One liar cannot bring that about.
Rust's `next` cannot fail, and programs rely on that. It gives an empty event with a `gap`, which means "not known".

To raise on any repeated `overloaded` would have needed no change at the gateway. But a flood from a shop's own address would then end its feed.

## What it cost

A Python or TypeScript program whose list is refused now stops, though room might have come later. Beside a gateway that is down, or of 0.2.0, the SDK still waits.

## Tests

`a_list_that_does_not_fit_is_refused_as_too_large` for the gateway, `a_list_that_no_gateway_has_room_for_is_refused_and_one_with_room_is_enough` for Rust, `test_a_feed_beyond_the_gateways_room_raises` for Python, and one in TypeScript's `gaps.test.ts`.
