# X4: A liar drips a checkpoint, and keeps a validator from voting for hours

> 2027-01-02, `c8c5713`. **Fixed.**

## How it showed

In the simulator, a rejoining validator needed the checkpoint of one honest peer. A liar showed a newer one that only it held, and sent a chunk every 1.9 s.
After a minute the validator had 31 chunks of 1,200. Outside testing waited for the end: there was no quorum for 2,285 s.

There was a second route. A download that began with more than `f` holders kept that standing after the honest ones had deleted the checkpoint.
A liar could then drip that one, and the validator took up neither a newer checkpoint nor any cut.

## The cause

Any blob within 6 s counted as progress, whoever sent it. And among checkpoints with few holders, the choice went by the clock.

## The fix

A checkpoint with few holders now gets *tries* of a limited length ([`choice.rs`](../../crates/validator-rules/src/checkpoint/choice.rs)). They come in rounds, with one for each checkpoint on show.
A round's tries share as much time as all earlier ones took, and each gets 12 s more. A holder is always asked for something, so liars cannot waste an honest peer's try by sitting on blobs.
A download that had more than `f` holders ends once so many have moved on, and refused, that `f` or fewer are left.

**The bound.** If an honest peer can serve its checkpoint in a time `T`, each other peer costs about `4T` at most, or 12 s for each round if that is more. It must grow with `f`: the disk has room
for one download, and a liar can serve all but the last chunk as fast as anyone. Two things come on top. If no honest peer was within reach for a while, the tries grew meanwhile,
and all the liars together can add about three times that while. And the count begins again after each install, so a liar that really serves an older checkpoint gets new tries. That is progress, and needs a checkpoint that a quorum once signed.

## What it cost

If honest peers are split between checkpoints, and none has more than `f` holders, a download of over 12 s is begun again a few times. Chunks that the two do not share are fetched again.

## Tests

[`drips.rs`](../../crates/sim/tests/drips.rs). The tests of both routes fail without the fix. The third shows that a slow honest download still ends beside a liar's.

## The independent attack

**It broke the bound.** The first fix kept a time for each peer, and tried whoever had the least. Liars hid while the laggard was cut off from the honest holders, whose times ran up. Then they showed themselves one by one, and
each was owed the whole outage. Among ten validators, an outage of 120 s was followed by over 360 s of drips. With 33 liars, five minutes would have cost hours.

Tries now go in rounds, by checkpoint and not by peer. `an_outage_does_not_buy_each_liar_as_long_again` failed before that. The older tests pass unchanged, but for a set-up that now takes the committee's size.
By reading, the rule that ends a backed download held: a holder that has moved on is asked, and refuses.

**A second attack broke the rounds.** A backed download takes the place of a try. So a liar showed the honest peer's checkpoint for one second in five, which backed it, and then its own again, which ended that download.
Among four validators the laggard began 385 downloads in 16 minutes, and finished none. Now a checkpoint whose backing has lapsed during a download needs more than `2f` holders to be backed again, and otherwise gets tries.
`a_liar_that_backs_the_honest_checkpoint_now_and_then_cuts_no_try_short` failed before that. Liars can still cut one try short for each checkpoint that honest peers show, and each time may add a round to the bound.

**A third attack left the tries alone, and broke backed downloads.** Ten liars of 31 showed the checkpoint that the laggard's one honest peer held, and sat on its blobs in turn. Three claims in a row on the manifest or a last chunk
ended the download, which began again with their record clean. Ten chunks took 38 s. Now, once nothing has come for 2 s, the free places are used for blobs that are claimed already.
`liars_that_back_a_checkpoint_and_sit_on_its_blobs…` in `traps/sitting.rs` failed before that. It can cost a stalled download some copies of its last blobs.
By reading, a laggard has only `2f` honest peers, so a checkpoint that has lapsed is never backed again without a liar. It still gets its tries.
