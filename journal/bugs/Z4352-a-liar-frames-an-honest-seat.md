# Z4352: A liar can have an honest seat named as a withholder

> 2027-01-10, `bea2f6a2`. **Fixed.** A liar can still avoid being named, which is open as part of [L2](L2-spoiled-turns.md).

## How it shows

A collector counts a peer that did not cover a transfer, and later signed its certificate. It excuses a peer that may have lacked the transfer before, but not one that lacked the money.

So a liar gives one collector a certificate that funds many accounts, and at once hands over their payments. Honest peers refuse those, for want of funds. A moment later they have the credit, and sign for the next collector.
In the simulator, one such batch had an honest collector count 256 against each of its two honest peers, and none against the liar. Nobody was down or slow. The money goes round, so it can be done in every turn.

The rest is by reading [`status`](../../crates/cli/src/status/checkpoints.rs). It shows what `f + 1` report, and `f` of those may be liars. So they choose which of the counted seats to confirm, and one honest collector is enough.
It names only the `f` highest, so framed seats can push the real withholders off the list. Their counts keep rising, too, which the runbook took for the mark of an attacker.

## What it costs

Operators who believe it shun an honest seat, and not the liar. That is worse than doing nothing. The liar gives that seat one receipt that nobody else has, and goes dark. No quorum can then be followed, so **every read waits, of any account, until the seat is no longer shunned.** A test shows that too. Restarts and recoveries need the same feeds.
No answer is wrong. But operators who go on to replace that seat leave the liar in place.

## The fix

**No refusal counts, and no absence.** A collector counts a signer only while that answers its polls, and none of its batches. It asks such a peer again every 1.5 s, with a batch that is out of date, which an honest one turns down at once, whatever its ledger or its disk.
The counts show only after a round trip's bound of that, which is 6 s, and one answer takes back the recent ones. The excuse for a gap, the wait for late votes, the lists of suspects and the tenth that status left out as noise are all gone.

Liars cannot bring that silence about. Whoever can drop chosen messages inside an honest link's TLS could, and so could a seat that is too overloaded to read a request for 6 s, until it reads one.

| Option | Why it lost |
|---|---|
| Count only a transfer that the collector could have accepted for several seconds | A stock keeps honest peers behind for longer: that is the attack. And the liar hides anyway, by funding its stock afresh |
| Count every silence | A liar waits for an honest seat's restart. The old test on real processes did just that: its "liar" was a killed process whose vote turned up |
| Need `2f + 1` reports | The test frames a seat at every honest collector. And one honest validator that is down would hide every liar |
| A seat that refused a collector must give it that vote, and wait, before it signs for anyone else | It would convict false refusals. But it holds up honest payments, and the liar plays dark instead |
| Trace each receipt to its source, and cut the link between two seats that disagree | It is sound, and needs no name. But each lost turn may cut only one link, and it takes `f + 1` to convict: 1,122 turns among 100 |

## What it costs, and a proof for a second reader

A liar that answers collectors with a false refusal is no longer named. Operators are then left with a guess ([L2](L2-spoiled-turns.md)).

Our first proof had an honest seat refuse T for want of a credit, and sign it later. [A second reader](../runs/attacking-the-new-rules.md#the-proofs), which is a model, refused it: the fourth option above forbids that history. This one uses no refusal, and nobody has judged it.

**Claim. With one round of votes, no rule names every liar that spoils checkpoints, and no honest seat.** Take honest A, B and C, a seat D, and a sender that shows B a rival, and gets votes on T from A, C and D. It keeps the certificate, and springs it before a cut.

1. **D lies.** From before its vote until after the cut, it ignores all that validators send it, by any path. Then it acts as if that had just come.
2. **D is honest.** For that time, all messages between it and other validators are late. The sender's are not.

D's vote must be given in 2. It has seen a valid transfer and no rival, and to wait for its peers' word first would be a second round.
Every message that A, B, C and their operators get is the same in both, at the same time, and so is all that D can later show. So a rule names D in both or in neither. It can be played in every turn. Among more, `f` seats play D.

The fourth option does not help, since D refuses nobody. It would only drive a liar from false refusals to this.

**What it does not show.** Run 2 needs an honest seat whose links to its peers fail, while a stranger reaches it, and no honest gateway relays. Safety must hold then, and so must "never names an honest one". A rule may still report D as *out of reach*, and `lantern status` does.
Nor does it show that L2 has no cure but naming.

## Tests

In [`stocks/shunning.rs`](../../crates/sim/tests/stocks/shunning.rs), `a_liar_has_no_honest_seat_counted_as_a_withholder` and `nor_one_that_was_down_or_paused`. `reads_wait_while_an_honest_seat_is_shunned…` shows the cost.

**A later reader,** which is a model, accepted the repaired proof, with flaws. One round of votes is our design, so it shows that liars cannot always be named here, and does not make L2 a limit.
