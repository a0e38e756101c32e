# U2: With no anchor, a twin votes beside the validator, and nothing notices

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Since [lineups](../decisions/lineups.md), on 2027-01-10.** The twin takes a new life, and its peers then refuse every lineup that names the old one. So a process that hears nobody still votes, but in no certificate. `a_process_that_never_hears_of_its_twin_gives_only_void_votes`, in `traps/lives.rs`, fails with the planted bug `floors-refuse-nothing`. A second `lantern init` is part of [V1a](V1a-a-witness-vouches-for-an-old-disk.md). Since [version 1 is deleted](../decisions/deleting-version-1.md), only earlier releases have this bug.

The rest of this page is from before lineups.

## How it showed

A model listed it, from what the documents of `619b9194` admitted. With no anchor, two processes with one key both voted for as long as they ran. So did a store that `lantern init` had made afresh.

## The cause

A twin that recovers or doubts signs a tenure, and leaves it with `2f + 1` peers. But no running process ever asked for it, nor did a restart with no anchor.

## The fix

Each voter keeps a *lookout*: once a second it asks one peer for its tenures. A restart with no anchor asks them all, before it asks for their feeds. If another process signed one while this one ran, this one gives way until it is restarted. If it signed earlier, this one recovers. A twin needs 7 s from its tenure to its first vote.

Two other rules were given up. To recover in both cases would have the two take turns for ever, with a moment in each turn in which both vote. To make a restart wait for `2f` answers gains nothing, since those may all come from liars and from peers that were not told.

## What it cost

One question a second, whose answer is up to 22 KB among 100 validators. A twin that is started by mistake stops the true process. A recovery for an earlier twin clears that twin for a later enrolment, as a reboot does.

## What is left

**A process that reaches no honest peer is not stopped.** Take validators A, B and C, a liar L, and A's twin A′. A reaches only senders. A′ recovers from B, C and L, and certifies T with B and L. A sender then shows a rival to A, C and L.

In a second history there is no twin, L is honest, B is dark, and the rival is an honest payment. A sees the same in both, and C too if A′ is taken to be A after a lost disk. The sender reaches a quorum, so A must vote. Nor can A′ refuse: it sees what it would if A had died with its disk.
This rests on two promises: that a sender who reaches a quorum is paid even if the validators do not reach each other, and that a lost disk recovers with no operator.

**These are not proved to be needed.** The first process votes until it next asks a peer that knows, and the twin's recovery may miss those votes. A store from a second `lantern init` signs no tenure, nor does a trusted copy that is restarted before it has reached its peers. Only a position that the other has signed exposes it.

## A check of that argument

A model that did not write it read it against the code. **It does not follow from those two promises alone.** C has seen the twin's tenure in the first history and not in the second, and the sender reaches both A and C.
So A could demand a fresh word from `2f` peers, carried by the sender. Or each vote could name the tenures that its signer knows, and a receipt be void if they differ. Either stops the rival, and pays in the second history.
It holds with a third premise: a vote takes one round trip, and a receipt stays what it is.

It does not cover a process that reaches a peer that knows, even through a gateway. Peers are asked in turn, so the wait is up to `2f` seconds among `3f + 1`: 2 s among four, and 66 s among 100, which is far past the twin's 7 s. The bug stays open.

## Tests

All of `traps/rivals.rs`, with a planted bug. `so_does_one_that_reaches_no_peer` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof covers only a process that reaches no honest peer, and not the wait until a peer is asked, or a second `lantern init`.
