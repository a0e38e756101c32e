# Z693: Liars took turns to restart an audit, and so raised a false gap

> 2027-01-08, `974c155b`. **Fixed.**

While a gap was held back, each validator's first loss began a new audit, and threw the last one away. Seven liars of 22 told of theirs 450 ms apart, with round trips of 300 ms.
No audit ended within the 3 s, and a subscriber that had missed nothing was told of a gap.

An audit that began after the gap was suspected now runs until it passes, or the gap is told. A true gap comes no later.

`liars_that_lose_in_turn_do_not_keep_far_validators_from_vouching`, in [`feed.rs`](../../crates/gateway-rules/tests/gateway/feed.rs), failed without the fix.
