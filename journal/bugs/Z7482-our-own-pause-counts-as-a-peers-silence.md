# Z7482: A validator's own pause counts as a peer's silence

> 2027-01-10, `3086098d`. Rank 3. **Fixed.** No release had it.

**Found by** a model, as [the second reader](../runs/second-reading-of-the-speed-work.md) of [Z7091](Z7091-two-pauses-beside-f-dark.md)'s fix, by reading. The simulator then showed it.

## How it showed

A validator is paused for over 10 s, and resumes. As soon as a quorum has answered again, every other peer is out of touch, until it too answers. A snapshot from that moment does not wait for such a witness, though that was never silent for 10 s.

## The cause

Nothing that is heard during a pause's survey is noted, so each peer's last answer was from before the pause.

## The fix

When a pause ends, all that were in touch before it, and all that have answered since, count as heard. The finder proposed only the latter, which would still drop a witness that is a little slower than the quorum.

## What it cost

A peer that dies during one pause is still waited for if more are paused together within 10 s of its end. Nothing was added to a payment's path.

## Tests

`our_own_pause_is_no_silence_of_a_witness`, in [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs), with the planted bug `a-pause-is-a-peers-silence`. [One rule for pauses](../decisions/one-rule-for-pauses.md) has since replaced this fix.
