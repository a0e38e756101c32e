# L4: Liars cut an honest validator off with its own debts

> 2027-01-02, `848d9f4`. **Fixed.**

## How it showed

Two liars handed one honest validator two largest batches that conflicted in every slot. It sent everyone 8,192 proofs, and each peer then read nothing from it until that was paid for. Every read needed it.
Without the fix, the slowest read in the scenario `indebted` took 23 s.

## The cause

One link and one debt carry both the finishing that liars cause and the polls that keep a validator current, and a collector passed on whatever it was handed.

## The fix

A collector bounds what it sends (`finish/collector.rs`).

- It sends everyone at most 128 proofs at once, and 40 a second. A holder that lacks one is sent it when it hands over that account.
- The twin was its batches, which liars can keep full. While a quorum takes over a second to answer, they shrink in proportion, but not below what peers' fixed shares repay in a second.

A second link with a debt of its own would separate the two wholly. We left it out, since it doubles the connections and what liars may ask.

## What it cost

With thousands of equivocations a second, a holder learns of one a period or two later. By arithmetic, among 100 validators the first largest batch can still hold a collector's polls for about 5 s.
That does not grow with the length of the attack.

## Tests

`traps/indebting.rs`, and a unit test in `finish/pacing.rs`. Those of the two bounds failed without them. In the scenario `indebted`, the slowest read took 419 ms, against a limit of 6 s.

## The independent attack

The certificate that grows vote by vote was real. Among 31 validators, ten silent liars that each covered one more run had a collector send everyone ten certificates in half a second.
After two for one batch, it now waits 1.5 s between them, so it sends at most six. A whole certificate still goes at once. `liars_that_vote_one_by_one…` in `traps/indebting.rs` failed without that.

A second attack found that the longer wait could outlast the round. Votes that came in its last 1.5 s, and so in time, were then never sent. With a `delay_ms` of 750 or less, no third certificate ever was, unless it was whole.
A round that ends now sends what it has, which is at most one certificate more. `votes_that_come_late…` failed without that.
