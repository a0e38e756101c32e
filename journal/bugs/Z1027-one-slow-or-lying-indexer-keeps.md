# Z1027: One slow or lying indexer keeps a restored wallet from paying, beside an honest one

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The first of two indexers gave one transfer every 0.7 s, and a restored wallet never asked the second.

**Cause.** Each new transfer renewed an indexer's turn.

**Fix.** No page is asked for once the turn has passed. Turns double each round, as before.

**Cost.** A long history from one indexer pauses for half a second between rounds.

**Test.** `an_indexer_that_drips_does_not_keep_the_next_from_its_turn`, in `crates/client/tests/sdk/indexers.rs`.
