# Z4305: Twins from before the switch can outlast every seat's leaving life 0

> 2027-01-10, `66bc7c88`. Rank 2. **Closed, but among processes of earlier releases.**

**Since [version 1 is deleted](../decisions/deleting-version-1.md), on 2027-01-10,** no process of this release votes in a life 0 that it may have shared. It doubts its store, and takes a new life. The proof below is about processes that run shipped code, and they can still do this. The changelog lists it among the faults of earlier releases.
Its trap needed those processes, and went with them. `traps/switched.rs` has the new ones, with the planted bugs `a-store-of-version-1-keeps-life-0` and `a-store-that-was-leaving-keeps-life-0`.

## How it showed

[Security](../../docs/security.md#old-and-lost-disks) says that such a twin can sign rivals only until one of the two has heard from `r` voters. [A third reader](../runs/attacking-lineups.md) got two receipts after that, in the simulator.

Seats A and B each have a process that a standby replaced under version 1. The standbys, C and the liar open version 2, and all leave life 0. The two first processes and the liar are still a quorum, and none of them holds a floor.

On real processes, one such twin went on saying `voting` under version 1 for the 40 s that we watched, with all its links mended. Peers dial the standby, so nobody tells it.

By reading, the limit is also too short for one seat. A twin that passed its survey, and drew the higher name, signs under that name however long ago the other left.

## The cause

The proof of lineups needs each life to have one history, and life 0 has two. Version 1 could spend twice in the same way, so this is no new fault.

## The proof, for a second reader

**The claim.** No release can mend this, if 0.2.0's receipts verify for ever, and a seat whose machine is lost can be replaced.

1. A0 and B0 run 0.2.0, and are cut off from every honest peer. Standbys replace them, one after the other. Any rules at all then open, and the standbys, C and L certify T. A sender shows U to A0, B0 and L.
2. The same, but A0 and B0 were destroyed when they were cut off. Nobody signs U.
3. There are no standbys, and nobody has seen T. The three certify U, as in 1.

Three parties could refuse, and none can.

- **A0 and B0** run code that has shipped, and no message reaches them. 0.2.0 votes while it is cut off from its peers.
- **The standbys and C** get the same messages in 1 as in 2, where they must go on paying.
- **A verifier** that has only the genesis gets the same bytes for U in 1 as in 3, where they are a true receipt. New keys do not help, since the old committee's receipts must still verify.

So it is version 1's double spend ([U2](U2-a-twin-goes-unnoticed.md)), and lasts until fewer than `f + 1` such seats have a process left.

**What a design could still do.** A verifier that knows the roster could refuse a receipt of life 0 that is dated well after it. Receipts do not show their lineup, so that takes a new format in every SDK, and it guards no older or offline verifier.
A twin of *this* build could stop once it has heard no peer for a while. That breaks P5 for a direct wallet that reaches validators which cannot reach each other, and a stray process is the one least likely to have been upgraded. Neither was built.

[A second reader](../runs/attacking-the-new-rules.md#the-proofs), which is a model, accepted this proof for a part. It is open for a verifier that knows the roster.
