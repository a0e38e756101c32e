# Z72: One liar can stop the payments of a gateway whose links take over five seconds

> 2027-01-02, `7a62f61`. **Open.**

**Since [lineups](../decisions/lineups.md), on 2027-01-10.** A liar's claim voids the lineups that lack it, after a grace of `skew_ms + 2 × delay_ms`, which is 8 s. So the bug now needs a batch that takes 7 to 8 s to arrive, where the genesis allows 3. `nor_one_that_took_nine`, in `traps/floors.rs`, is expected to fail.

**No proof is offered, since a design exists.** A voter could sign such a batch, and add which seats' votes its own does not count with. A liar's claim would then void only that liar's vote. But every receipt would carry those lists, and every verifier would change.
A maker could instead name a liar too high to void. That needs no new format, but `f` liars take turns, and each must be found out by a refusal. It also benches an honest seat that has just recovered.

The rest of this page is from before lineups.

## How it showed

[The list of promises](../../check/promises.md) marks it as W4: the design needs batches to arrive within W, and P5 has no such condition. An independent model found that it was not among the known issues, and wrote the test.

## The cause

Any validator may ask its peers for a [fence](../../docs/design.md#recovery) that is Δ + W old, which is 5 s by default, and as often as it likes. They then refuse every older batch. So a batch that takes
longer than that to arrive gets no vote, though without the liar it would. Nothing is lost, and no answer is wrong.

## The fix

There is none. A peer cannot tell that request from a real recovery's, which is unsafe without the fence. A network with such slow links can choose a larger W in its genesis, at the price of longer recoveries.

In one history A has lost its disk after it voted on a batch, and asks B for a fence past that. In another A is a liar, and asks the same. The batch then reaches B, who sees the same in both. In the first, B's vote could complete a certificate with the forgotten one, so B must refuse.
B can only put the fence off. So for any bound on a recovery's time, a liar can have a batch refused that takes longer than that. This holds while a recovery fences by time. It does not show that the bound must be 5 s, and no other model has checked it.

**One was tried.** A validator that had lately seen slow batches put off any fence that would stop the like, by up to 10 s. That spared a second try on links that take up to 15 s.

**It was undone, because it caused a worse bug.** Anyone can send an old batch, and every outage leaves some. So a stranger, or an ordinary outage, could stretch a reboot that the quorum needed from 17 s to 27 s.
In the simulator, with `WORST=1 SLUGGISH=1 REBOOTS=1`, seeds 9372 and 9551 then missed P10's 30 s. The old bug needs both a liar and a link that takes over 5 s.

## What it cost

Nothing now. Reboots and recoveries take as long as they did before the attempt.

## Tests

`a_liars_fence_stops_no_batch_that_took_six_seconds_to_arrive`, in `crates/sim/tests/traps/standstills.rs`, is expected to fail. It shows one refusal. That a liar can keep this up is by reading.

Four tests served only the attempt, and went with it: `but_it_stops_no_second_try…`, `nor_one_that_takes_twenty`, `one_that_doubts_its_disk_waits_for_voters…` and `a_liar_that_keeps_fencing…`.
The one that required old batches to add 9 to 10.6 s to a recovery is now `slow_batches_put_off_no_recovery`, which allows 0.6 s. `slow_batches_keep_no_payment_waiting_thirty_seconds…` is unchanged.
Without the attempt, those two seeds come right in 9.6 s and 12.8 s, and none of seeds 9000 to 13000 fails. The slowest takes 19.6 s.
The change of timing took a rare path from the seeds with hoarders, so [that test was replaced](../replaced-tests.md#a-rare-path-that-200-seeds-reached-by-luck).

## The independent attack

One reviewing model found the attempt safe, and measured the 27 s. Another found the two seeds, and no failure in seeds 9000 to 13000 with the put-off set to nothing.

The first also saw [Z66](Z66-clocks-at-the-edge.md). And `auditing::one_liar_cannot_make_an_audit_fail` was once still running after about 100 s under load, when a timeout cut it. [A fault in its set-up](../replaced-tests.md#a-liar-whose-cut-came-too-soon) was later found to do that.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof shows only that some bound exists while recovery fences by time, and both that and the 5 s are our choices.
