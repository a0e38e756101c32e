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

A checkpoint with few holders now gets *tries* of a limited length ([`choice.rs`](../../crates/core/src/validator/checkpoint/choice.rs)). The next goes to the peer that has been tried
for the least time, and lasts that long and 12 s more. Whoever is charged for a try is always asked for something, so liars cannot waste an honest peer's by sitting on blobs.
A download that had more than `f` holders ends once so many have moved on, and refused, that `f` or fewer are left.

**The bound.** If an honest peer can serve its checkpoint in a time `T`, each other peer costs at most the greater of `4T` and 12 s. It must grow with `f`: the disk has room
for one download, and a liar can serve all but the last chunk as fast as anyone. Two things come on top. If no honest peer was within reach for a while, liars' tries grew meanwhile,
and they can add about twice that while. And the count begins again after each install, so a liar that really serves an older checkpoint gets new tries. That is progress, and needs a checkpoint that a quorum once signed.

## What it cost

If honest peers are split between checkpoints, and none has more than `f` holders, a download of over 12 s is begun again a few times. Chunks that the two do not share are fetched again.

## Tests

[`drips.rs`](../../crates/sim/tests/drips.rs). The tests of both routes fail without the fix. The third shows that a slow honest download still ends beside a liar's.
