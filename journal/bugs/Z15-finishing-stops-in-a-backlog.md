# Z15: One stranger stops all finishing, by leaving other locks at each validator

> 2027-01-02, `8379158`. **Fixed.**

## How it showed

In the simulator, 5 of 16 validators were dark. One address left 16,384 locks at each of the others, and no two got the same. Finishing stopped after 9 s, with 31,000 of 180,224 settled, and had not gone on when the run ended at 150 s.
Another wallet's abandoned payment was never finished in that time. So P6 was broken for everyone, and reads of any account that an open lock paid would wait.

[J3's limit for peers](J3-abandoning-delays-reads.md) brought this, so no release has it.

## The cause

A peer could have only so many locks open that it was the first to bring, be it by a hand-over or as a collector. But a collector locks all that it is handed, and issues only 1,024.
So in a backlog, every honest validator reached its limit at the others by handing over. Its own batches then got votes only on what each voter held already, and no quorum held the same. That lasted for `f` minutes.

## The fix

Hand-overs and collectors' batches are [counted apart](../../crates/validator-rules/src/replica/intake.rs). An honest collector's batch goes to everyone and settles, so it stays within its limit.
The same flood is now finished in 24 s, and the other wallet's payment in 9 s.

## What it cost

A liar can fill both limits, so it can leave twice as many locks as before.

## Tests

`a_holder_at_its_limit_still_gets_votes_when_it_collects`, in `traps/abandoning.rs`, fails without the fix. The whole flood takes two minutes of a core, so CI does not play it.

## The independent attack

An independent model read it, and found nothing. No new attack was run.
