# Z4901: Liars take nearly all the turns of a validator that needs a relay

> 2027-01-10, `6526925c`. Rank 2. **Partly fixed.**

**Found by** a model, in a second reading of [the ration on relayed fetches](../decisions/relaying-apart.md). The figures are by arithmetic.

**What it takes.** An honest validator that reaches its peers only through gateways, and lacks entries. Beside it, liars keep asking for entries that nobody sends, which costs them a few bytes.

**What happens.** A gateway lets four fetches a second go, unless their answers give the price back, and askers take turns. So among 100 with 33 liars, the honest one gets a fetch in 8 s from each gateway.
Its other fetches lapse meanwhile, and a peer that has delivered nothing is asked for only four entries. If a payment needs that validator's vote, and it lacks what comes before, the wait can exceed P5's 30 s. Nothing wrong is signed or read.

**Cause.** Turns are counted in fetches, and not in bytes. Before the ration, each asker had a part of its own at every source. So this is the price of [Z4740](Z4740-relayed-answers-hold-up-votes.md)'s fix, and 0.2.0 does not have it.

**What is fixed.** A fellow liar's answer was charged at its whole length, of up to 8 MB, which made that one fetch in 33 s. An answer now costs one turn at most.

**What might mend the rest.** An asker whose answer was short could keep its place, until it has drawn a full answer's bytes. Turns by bytes [were tried once](../decisions/relaying-apart.md#what-lost-and-our-wrong-guesses), and starved an asker that had been idle.

**Tests.** `an_answer_of_any_length_costs_one_turn`, in [`relaying.rs`](../../crates/gateway-rules/tests/gateway/relaying.rs), is for what is fixed. The rest has none. `no_liar_goes_ahead_of_a_laggard_twice` has three liars, and no payment waits there.
