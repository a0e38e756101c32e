# G7: One frame from each liar decoded to gigabytes

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

33 liars of 100 each sent one vote with 8 million refusals, and the gateway held 3,034 MiB. Validators decode the same reply (N4).

## The cause

A refusal takes one byte in a frame and 16 in memory, and their number was checked only after decoding. Each link decoded on a thread of its own.

## The fix

The count is checked first. Other lists swell less, by reading at most about four times, so a gateway now decodes at most three long frames at once.

## What it cost

Liars can delay honest validators' long answers, such as pages of the feed. Usual votes have other threads.

## Tests

`byzantine_validators_cannot_swell_a_vote_in_memory`, in `cli/tests/gateway/exhaustion.rs`, was stopped at 2,000 MiB with both fixes taken out. It now peaks at 425, which is mostly the 33 frames themselves. `long_answers_are_checked_on_a_few_threads` tries another list.

## The independent attack

Outside testing's own test passes. By reading, a liar's `Conflict` refusals are kept for up to a round's 10 s, at about 180 bytes each. But each has a signature to check, and all liars together get under two threads for that.
So they can hold a few hundred megabytes at most. That was not measured.
