# Z585: Each push made a validator search that feed again

> 2027-01-08, `7813505f`. **Fixed.**

After a vain search of a peer's list for something to fetch, a validator rests, so that such searches take a fortieth of a core. Each page ended the rest, which was harmless while pages came only when asked for.
A liar can push as often as it likes, and honest peers push up to 2,000 times a second between them.

Only a polled page now ends the rest. What that saves was not measured.

The test is `a_push_does_not_end_the_rest_after_a_vain_search`, in [`peer.rs`](../../crates/validator-rules/src/follow/peer.rs).
