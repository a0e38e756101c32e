# Z7481: A quiet read waits for a silent validator, where a whole read is prompt

> 2027-01-10, `2e467ad2`. Rank 3. **Open.**

**Found by** a model, as [second reader](../runs/second-reading-of-the-speed-work.md) of the fix of [Z7320](Z7320-a-tap-waits-for-two-rounds.md).

**How it showed.** Three validators were new, and one ran 0.3.0. A new one hung. A whole read took 0.03 s, and a quiet read said null after 3.0 s, in three runs of three.
A TypeScript order then took 1.9 to 2.0 s, against 0.5 s, until the gateway gave up on the link. By reading, Rust would wait 0.8 s. No answer is wrong.

**The cause.** The gateway's `Open::answer` hopes for all who are awaited, until `STALLED_AFTER`. By argument it needs no upgrade: `f` liars keep their links up and ignore quiet reads, and one honest validator has yet to settle the payer's last payment.

**No fix was tried.** The reader proposed to say null soon after a quorum has answered and not all agree, and to count links that are up, but too old, as having answered.
But to give up as soon as a quorum has answered would let quick liars spoil every quiet read: one that disagrees first would always be in that quorum. So a fix must leave the other honest validators time to answer.

**Its test** is `one_silent_validator_does_not_hold_up_a_read_that_a_quorum_has_answered`, in [`quiet_reads.rs`](../../crates/gateway-rules/tests/gateway/quiet_reads.rs), which is expected to fail.
