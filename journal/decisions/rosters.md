# Rosters: switching versions and moving validators

> 2027-01-08, `cae86498`. **Holds.** [The design](../../docs/design.md#rosters) has the rules. [Key handover](key-handover.md) builds on it.

## The problem

Only a new genesis could switch on thawing, so every network that `8cf3c353` had founded kept its frozen accounts. A hundred operators had no way to change a rule together. To move one validator, all the others had to edit a file and restart.

## Options

| Option | Why it lost |
|---|---|
| Operators sign each roster once, offline | Beside `f` dark validators, one signature on the wrong draft blocks all change for ever. Letting them sign again forks with `f` liars and one operator who changes its mind. |
| Batches name a roster and an era, in place of clocks | Old wallets stop paying, a stuck roster stops recoveries, and a stale anchored copy spent twice in a model. |
| Rosters as merged sets of changes | Two changes that are signed side by side make a roster that nobody approved. Any past quorum can add to today's. |
| A proposer in each turn | Operators choose the draft anyway, so it adds only turns for liars to waste. |
| Closing epochs by consensus | Payments wait meanwhile. |
| **Ballots in checkpoint turns, with no proposer** | Chosen. |

## What building it changed

| The plan | What was built | Why |
|---|---|---|
| A bond is logged only in its own turn, and a later one merely frees a validator to back its draft | Everyone logs the latest bond that they see | One rule serves ballots, catching up and reports. The price: liars can show an old bond late, and force a draft that a quorum once backed. It also let them block every roster, and [was undone](../bugs/Z461-bonds-put-by.md). |
| Three rules on what may be signed in which turn | Ballots only rise, by turn and step | It is one comparison. |
| A new kind of request for reports, and a refusal of the old | A new kind of reply, which an old build cannot read | It has the same effect, through relays too, and needs no agreement on versions. |
| A report carries a bond and a final roster | It carries one proof, and counts once the asker has that rank | A bond for one roster shows that the one before is open. |
| Validators pass proofs on | They tell their rank, and whoever is behind pulls | A sleeper needs that anyway. A network with no draft sends nothing. |
| An address applies when its roster opens | The old one is tried as well | An operator cannot move at the moment of opening. |

**A validator of `8cf3c353` that has already joined must be cut off too.** On a new network it is enough that it cannot join. Here it would go on answering reads without the payments of later lanes, and with `f` liars could make one stale.
So its open connections are closed, and its relayed requests for feeds are dropped. Both begin at finality, so a quorum has done so before any lane opens. That is argued, and not modelled.

**A client needs a quorum's proof before it signs an opening,** since it pays nothing more until that settles. It cannot be given proof that a network does *not* thaw, since old validators sign nothing of the kind.
So it asks every gateway beside each read, and does not wait for them. Waiting would cost each payment 2 s beside one silent gateway. [The limit](../../docs/security.md#rosters) is what remains.

## Evidence

| Check | Result |
|---|---|
| The model, with four validators and a liar: three turns; two turns and two lost disks | 1.4 and 3.4 million states, no fork and never stuck. Each of eight weakened rules has a counterexample |
| 400 seeds with `--rosters --lanes` | No violation. 776 rosters opened in storms |
| Seven real validators that `8cf3c353` founded, with three frozen accounts. Six were upgraded in turn, beside one old gateway. One roster switched on thawing, and moved a validator | The command and each SDK thawed an account. The old command meanwhile made 64,360 payments, and none failed. Its slowest `pay` took 243 ms before, 231 ms during the roster, and 292 ms during the move, on a busy machine |
| One of those was then wiped, and started on `8cf3c353` | It was still recovering after 25 s, and voted once upgraded |

Rosters were not run on 100 real validators.
