# Z1672: Beside `f` dark validators, a twin that never voted stops payments

> 2027-01-09, `1471fa41`. Rank 2. **Fixed in version 2. What is left is partly a limit, by the proof below, and partly open.**

## The proof, for a second reader

**Fixed as it showed.** A process claims a life only once enough peers have answered to admit it. So beside `f` dark, a twin tells nobody, and the validator votes on. `a_twin_that_never_voted_stops_no_payment_beside_a_dark_validator` passes.

**The claim about the rest.** If a twin starts while all answer, and `f` fall silent afterwards, no safe design always lets the first process go on by itself. A, B and C are honest, and L may lie. At other sizes B, C and L are `f` validators each.

1. A twin of A starts on an empty store, and hears from B, C and L. A design must admit it, since it sees what a lost disk does. It certifies T with B and L, and is ended. Its messages to C are slow from its last needed answer on, and so are all of B's. L acts as if it had not seen T.
2. The same, but the twin is ended just before it would vote, B is dark from then on, and L is honest.

The first A and C see the same in both. If they and L certify a payment in T's slot in 2, they do in 1.

A design could spare the wait where the twin is ended earlier, or lives to withdraw its claim. Ours does not. In every case `lantern trust --alone` ends it, which `beside_a_dark_validator_that_takes_the_word…` checks, in `traps/lives.rs`.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for a twin that never voted, and is stopped cleanly or still runs.

**A withdrawal was weighed, and not built.** Floors never fall, so the first process would still need a new life, beside `f` dark. Only count c gives one, and it would have to take a signed withdrawal for the operator's word. That is a new statement, which peers must log, pass on to new lives, and show, and which 0.3.0 cannot read.
To have a standby claim only once peers call it would spare most strays. But a balancer that sends callers only to a ready process would then never let it become ready.
`successions::a_stray_process_that_never_voted_withdraws_its_claim` is expected to fail. `/ready` names `lantern trust --alone`.

## Before that

The rest of this page is from before lineups.

## How it showed

A model found it, as a tester of `1471fa41`. Of four validators with no anchors, one was dark. A second process with another's key ran for 12 s, and never voted. The validator gave way, and after a restart its recovery waited for the dark one.

## The cause

[The fix of U2](U2-a-twin-goes-unnoticed.md) brought it. A tenure does not show whether its process joined.

## Why it is open

Take validators A, B and C, and L. In one history A's twin tells B and L of itself, gets their reports, and is ended, while C is dark. In another, C reports too, and the twin certifies T with C and L, a liar. C is then cut off from A and B, and L acts as in the first.
A and B see the same in both. If A votes in the first, then in the second A, B and L certify a rival of T.

That covers a twin to which every peer in reach has reported, among `3f + 1`, given that a process votes without first telling its peers that it has joined. If it did tell them, the same two histories would hold for a twin that was ended just after that.
It does not cover a twin that was ended before any report, as in [A6](A6-a-dead-standby-and-an-emptied-row.md). No other model has checked this argument.

The fix of U2 stays, since two voters were worse. A doubt in place of the recovery was weighed: it needs the operator too, and `trust_disk` would end it unasked.
`lantern recover --accept-loss` and `lantern trust --despite-loss` give that word, and keep the whole store. The guide now says so, and `/ready` of a process that has given way points there.

## Tests

In `traps/rivals.rs`, `a_twin_that_never_voted_stops_no_payment_beside_a_dark_validator` is expected to fail. The test after it shows the way out.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof does not cover a twin that was ended before any report, or one that was stopped cleanly and could sign that it never voted.
