# V4: One wallet halts the network by filling only some logs

> 2027-01-02, `c8c5713`. **Fixed.**

## How it showed

A sender had each payment certified twice, once in a padded batch, and gave the long entry to `f + 1` validators. They stopped voting, and the others ignored their cuts.
Restarts did not help. With pleas turned off, the simulator says `no checkpoint in 200 turns, from 173 cuts; the logs hold [1801294, 1801294, 11490, 11490] bytes`.
It was also found as N1, L1 (by sliding a run along) and X1 (with no attacker: a parked entry kept a log that an install should have freed).

## The cause

Each validator judged the need for a checkpoint by its own log, and a sender chooses what each one logs.

## The fix

A validator that is short of room, or has twice the due log, pleads once a turn (`checkpoint/pleas.rs`). A plea makes a checkpoint due at whoever hears it.
Reviewing the first version changed three things:

- It pleaded only if the log had grown since the last checkpoint. But an old batch can keep a log that has not grown, so now any validator that is short of room pleads.
- A plea always waited until the last checkpoint was four turns old, though payments had stopped. It now counts at once if over `f` validators plead or are out of reach.
- A validator that has heard pleas for two turns in vain pleads too, since not everyone may hear the first. One that is downloading a checkpoint does not, or new ones could overtake it.

## What it cost

Liars can force a checkpoint every four or five turns on an idle network, and every turn while an honest validator is away too.
A plea is a cut dated zero, which older builds drop, so no format changed.

## Tests

`traps/checkpoint_requests.rs` in the simulator, and `validator/lopsided.rs` with real processes. All but the one that bounds liars' pleas failed with pleading turned off.
The scenario `lopsided` confirmed all 4,800 payments, the slowest in 156 ms, and kept every limit.

## The independent attack

**Pleas could be replayed.** Nothing in a plea was dated, so a liar could repeat an honest validator's old one for ever, and so make over `f` seem to be in trouble. In the simulator three liars of ten
got 40 checkpoints in 40 turns with nobody away. A plea now says when it was signed, and one that is older than a turn and a message's delay is dropped. `they_gain_nothing_by_repeating…` failed without that.

**Liars that withheld only their votes** stopped payments for 120 s. That is mended under [K8](K8-full-validator-waits.md).

By reading, a checkpoint in every turn does not shorten the life of receipts by much, since the log is pruned only when its room is wanted. It does give a download only about two turns, if the state changes meanwhile. We did not run that.

A second attack only read the dating of pleas. A replay can make an honest plea stand for about one turn longer, and no more. It broke the other half of that change: see [K8](K8-full-validator-waits.md#the-independent-attack).
