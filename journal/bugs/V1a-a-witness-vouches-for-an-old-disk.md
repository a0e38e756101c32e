# V1a: With no anchor, a witness vouches for a disk that has forgotten votes

> 2027-01-09, `619b9194`. Rank 1. **A limit in part, by the proof below. The rest is fixed.**

## The proof, for a second reader

**The claim.** No design that keeps P5 is safe beside `f` liars if a validator's whole machine goes back: its disk, and whatever else it writes there. An anchor is a record *off* that machine, so it is outside the claim. A, B and C are honest, and L may lie. At other sizes B, C and L are `f` validators each.

1. An image of A's machine is taken at time `t`. A certifies T with B and L, and no message about it reaches C. The image is resumed at `t′`. B's messages are slow from then on. L acts as if nothing had happened.
2. A is paused from `t` to `t′`. B is dark from `t`, and L is honest. Nobody has seen T.

In the second history one validator is faulty, so P5 has A, C and L certify a payment U in T's slot, within some time. In the first, B is slow for just that long. A's memory, disk, clocks and messages are then the same in both, and so are C's. So they certify U there too.

That covers a design that watches for a jump of its clock, since the pause has the same jump. It covers one that asks its peers first, since it cannot wait for B.
It also covers **an operator's word that comes back,** in a witness that is not in memory, and **a second `lantern init`** for a key that has run. There the second history is the first start, or the start after a true word, beside a dark B.

**What a design can do** is to notice more often when B is *not* slow. Ours asks every peer at a start, and asks again when a peer follows its log from beyond the end.

**What lineups closed:** a run of the key elsewhere. That takes a new life, so the first machine's votes are void whatever its witness says.

`with_no_anchor_a_disk_that_goes_back_with_its_witness_is_not_noticed`, in `traps/amnesia.rs`, shows the limit, as does `WitnessGoesBack` in the model of keepers.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). A snapshot whose clock has jumped [now asks its peers first](../decisions/images.md#a-pause-is-a-break), under version 2. `traps/pauses.rs` has the tests.

## Before that

The rest of this page is from before lineups.

## How it showed

A model listed it, from what the documents of `619b9194` admitted. With no anchor, a witness can vouch for a disk that has forgotten votes. Either it went back with the disk, or the key ran without it, as another user or on another machine, and the disk then went back to where it had left off.

## The cause

A restart believed its witness, and asked its peers only for the positions that it had signed.

## The fix

A run with no witness doubts its disk, and so leaves a tenure with `2f + 1` peers. [The lookout](U2-a-twin-goes-unnoticed.md) now asks for that at a restart, and the validator recovers. That page has the cost.

On a real network, a witness that is not in a tmpfs no longer vouches for a store that has run, though it can still expose one. So a file system that is rolled back with no reboot brings a doubt. The cost is that every restart of such a validator does, unless it has an anchor.

## What is left

**The witness goes back with the disk, and the peers that saw more are out of reach.** For a snapshot of memory, the machine is bit for bit one that was paused, which must vote.

Two cases are not proved to be needed. One is a rollback of such a file system to between `lantern init` or `lantern trust` and the next start, which brings that word back.
The other is a run elsewhere on a build that signs no tenure, or one whose only honest witness loses its answer about tenures but gives its feed. The validator then votes until its lookout next reaches that peer.

## A check of that argument

A model that did not write it read it against the code. **It holds for a snapshot of memory, while no honest peer that saw more is in reach,** given that a paused validator must vote beside `f` dark ones.

It covers neither of the two cases above. Nor does it cover a snapshot that is resumed with every peer in reach. That process could see its clock jump, and ask first. It votes at once, and learns only from a peer that has followed its log further.

## Tests

`a_restart_asks_whether_its_key_has_run_elsewhere` in `traps/rivals.rs`, and `on_a_real_network_only_a_witness_in_memory…` in `cli/tests/anchor/operating.rs`. `with_no_anchor_a_disk_that_goes_back_with_its_witness_is_not_noticed`, in `traps/amnesia.rs`, is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof covers only a snapshot of memory while no peer that saw more is in reach.
