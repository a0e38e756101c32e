# U21: An indexer's statement lacked the last seconds, with no warning

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, by reading the guides. An indexer calls itself incomplete only once it is 15 s behind. Until then a statement could lack a confirmed payment.

## The cause

A statement was made from whatever had been committed.

## The fix

It waits until the indexer has all that a quorum had when it was asked for, or gets 503. A page or a lookup may still lag by 15 s, as its documents say: its cursor, or a repeat, brings the rest.

On ClickHouse, beyond four million transfers, a round of the scrub checked only a sample of the search keys. So damage that changed no count and no part could outlast it.
The scrub now takes a [census](Z155-a-survey-sampled-the-keys.md) of the pieces that it has read, as a survey does, and saves its place only after that. To rotate the sample would have taken as many rounds as a piece has samples, and a round can take months.

The report also said that a part which is attached by hand can pass for older rows. On ClickHouse 26 that did not show in three runs: an attached part's rows get a new block number, which a merge keeps. No other version was tried.

## What it cost

A statement that reaches the present takes a second or two. A census reads the keys of whole months, so the next waits nine times as long as the last took. Nothing was measured on a large history.

## Tests

`a_statement_has_what_settled_just_before_it_or_is_refused` in `crates/indexer/tests/indexer/candour.rs`.

`a_part_that_is_attached_by_hand_and_merged_does_not_pass_for_older_rows`, in `strays.rs`. `a_round_of_the_scrub_makes_sure_of_every_key_of_a_large_history`, in `clickhouse.rs` beside it.
