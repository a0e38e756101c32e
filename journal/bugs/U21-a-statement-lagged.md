# U21: An indexer's statement lacked the last seconds, with no warning

> 2027-01-09, `619b9194`. Rank 2. **Partly fixed.**

## How it showed

A model found it, by reading the guides. An indexer calls itself incomplete only once it is 15 s behind. Until then a statement could lack a confirmed payment.

## The cause

A statement was made from whatever had been committed.

## The fix

It waits until the indexer has all that a quorum had when it was asked for, or gets 503. A page or a lookup may still lag by 15 s, as its documents say: its cursor, or a repeat, brings the rest.

U21's other half is untried, and has no test: on ClickHouse, damaged search keys beyond four million transfers are only sampled, and a part attached by hand can pass for older rows until the scrub.

## What it cost

A statement that reaches the present takes a second or two.

## Tests

`a_statement_has_what_settled_just_before_it_or_is_refused` in `crates/indexer/tests/indexer/candour.rs`.
