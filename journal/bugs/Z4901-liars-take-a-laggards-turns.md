# Z4901: Liars take nearly all the turns of a validator that needs a relay

> 2027-01-10, `6526925c`. Rank 2. **Fixed.**

**Found by** a model, in a second reading of [the ration on relayed fetches](../decisions/relaying-apart.md). The figures are by arithmetic.

**What it takes.** An honest validator that reaches its peers only through gateways, and lacks entries. Beside it, liars keep asking for entries that nobody sends, which costs them a few bytes.

**What happens.** A gateway lets four fetches a second go, unless their answers give the price back, and askers take turns. So among 100 with 33 liars, the honest one gets a fetch in 8 s from each gateway.
Its other fetches lapse meanwhile, and a peer that has delivered nothing is asked for only four entries. If a payment needs that validator's vote, and it lacks what comes before, the wait can exceed P5's 30 s. Nothing wrong is signed or read.

**Cause.** Turns are counted in fetches, and not in bytes. Before the ration, each asker had a part of its own at every source. So this is the price of [Z4740](Z4740-relayed-answers-hold-up-votes.md)'s fix, and 0.2.0 does not have it.

**The fix** has two parts. A fellow liar's answer was charged at its whole length, of up to 8 MB, which made that one fetch in 33 s. An answer now costs one turn at most.
And a turn is now worth a full answer of 2 MB. Until an asker has drawn that much, it fetches without waiting, one request at a time, and each answer is charged when it comes.

| Option, each only argued | Why it lost |
|---|---|
| A short answer keeps the asker's place in the line | Liars keep theirs too, by a fellow's short and slow answers, and stay ahead for ever |
| Fair queueing by bytes | One busy liar moves the common clock on, and the 32 idle ones come back level with the honest one. [It was tried once](../decisions/relaying-apart.md#what-lost-and-our-wrong-guesses) |
| Go on only with the source that answered | A validator picks its sources at random, so that liars cannot stall it in turn |
| Charge a fetch out of turn before it leaves | Liars' unanswered ones would then run up a debt that no turn outlasts |

**What it cost.** The mean rate is as it was, but liars can save up a turn each. So 33 can draw 66 MB at once through one gateway, and then nothing for 8 s, where the burst was 8 MB. It comes on the relays' own connections.
Beside 33 liars, an honest validator still waits about 8 s for its first turn at a gateway, and for each further 2 MB. That is its equal share.

**Tests,** in [`relaying.rs`](../../crates/gateway-rules/tests/gateway/relaying.rs). `a_laggard_draws_a_full_answer_in_its_turn_…` has 33 liars among 100, and demands 50 fetches in 20 s. `what_is_drawn_out_of_turn_is_charged_…` and `an_answer_of_any_length_costs_one_turn` bound the liars.
