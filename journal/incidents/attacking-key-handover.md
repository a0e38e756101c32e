# Attacking key handover

> 2027-01-08, `bd00dace`. **Partly holds.**

A model that had written none of it read [key handover](../decisions/key-handover.md), and tried each suspicion in the simulator. It ran nothing under load. The argument in `handover.rs` held.
What broke lay outside the model: relays, anchors and cursors, where a seat still stood for a key. Those are fixed, and nobody has attacked the fixes. One seed of the widened scenarios [still stalls](../decisions/key-handover.md#before-merging).

## What broke

Only Z640 was in code that ships. The others have their pages in `eed1c377`.

| Bug | What happened |
|---|---|
| Z630 | A predecessor could end its successor's handover with empty reports |
| Z631 | A newcomer voted without knowing its peers' enrolments |
| Z632 | A retired key's consent let a replaced process vote twice |
| Z633 | A newcomer's consent let a replaced process vote twice |
| Z634 | An anchored predecessor never reported to its successor |
| Z635 | Anchored validators and newcomers waited for each other |
| Z636 | A predecessor's fence was held against its successor |
| Z637 | A newcomer logged its cursors in retired keys' feeds |
| Z638 | A newcomer with a restored disk and row counted its predecessors again |
| Z639 | Liars of two committees could hide a payment from a subscriber |
| [Z640](../bugs/Z640-full-validators-dropped-roll-calls.md) | Validators that held too many votes dropped each other's roll calls |

Reading many accounts had come meanwhile. `POST /v1/payments` did not ask for a committee, and the Rust client called a gateway a liar for a bulk read from across an opening. Both now do as the other routes do, with no test of their own.

Two fixes first did harm. The roll call of Z632 deadlocked under a pile of batches, which is how Z640 was found. The rule of Z638 mistook a newcomer's own pruned tenure for another process's, and stalled seed 200.

## The rules, against the code

| Planned | Built | Verdict |
|---|---|---|
| Each key has a new id | It takes the seat's | The cause of Z630, Z634, Z636, Z637 and Z639. Nothing makes new code that is keyed by seat safe. |
| Those who stay are a voting quorum | A leaver backs only a bond | Holds. Liars may be in that quorum, and then fall silent. |
| Vote in any committee that is not closed, and close late | Only in the newest | Stricter. Batches under way are issued again. |
| A handover takes `2f + 1` reports with all locks | The same | Held but for Z630 and Z638. The plan had no tenures: Z631 to Z635. |
| A recovery or a doubt counts the newest final roster | It waits for that to open | As safe. |
| No word of an operator excuses a handover | `trust` and `trust_disk` do not | But accepting a loss turns one into a doubt. |
| Barriers of one committee | The read's id is hashed with the committee's | Holds. |
| Cuts and claims name a committee | Only claims do | Holds, since a claim names the one in which its attempt began. |
| New domains | The committee's id in place of the network's | As good. |
| A partial batch keeps its committee | It is logged as the founders' | Harmless: only locks are replayed from it. |
| A reply counts only for its own request, and cursors belong to keys | Not quite | Z630 and Z637. |

## What held, by reading alone

| Attack | Why it fails |
|---|---|
| A stale read from the old committee | Once the new one can certify, `f + 1` honest keys have closed the old, and they drop the reads under way |
| Retired or wiped keys revive an old committee | Any `2f + 1` reports include one that shows the roster |
| Checkpoints of two committees fork | A state holds only what had settled before its signer closed |
| Relabel a proof for an old client | It is signed under another id |
| A vouch, or leave to wait, across an opening | A vouch is votes on one header, and so of one committee. Leave to wait only delays |
| Mix committees in a bulk read | Its signatures are checked together, against one |
| Bad signatures that a gateway no longer penalises | Each link's share of the processor bounds them, as it does good ones |
| The race in `seating.rs` | The seating is read before the committee, and moved after it. A test now covers the turns, though not the threads |

## The narrowed scenarios

| Narrowing | Verdict |
|---|---|
| With anchors, a liar's seat changed only if no disk was lost | It avoided Z635, and is gone. |
| No newcomer had an anchor, and no anchored seat changed. This was not stated | It hid Z634 and Z638. Newcomers now have anchors, and are replaced in turn. An anchored founder is replaced only in traps. |
| No key changes until a liar's newcomer votes | Fair. Without it 13 of 120 seeds stall, with no wrong answer. The one that was read had more than `f` recovering. But a liar's newcomer now counts among those even after a truce. |
| A lock that only a replaced key held need not be finished | Fair, as after a lost disk. Certified transfers are still checked. |

The other changes to fault tests are as strict as before, with one exception. A newcomer whose predecessor does not vote brings a truce, which hides the stall that the security page states.

## Changed tests that await a verdict

- sim `world/handovers.rs`: a liar's seat may now change beside anchors and lost disks, and 70% of honest newcomers get anchors in anchored worlds. Stricter. It draws more dice, so anchored handover seeds take other paths.
- gateway-rules `cursors_are_read_strictly`: two more valid cursors. Stricter.
- sim seeds: seed 200 added to the handover test. `promote` now renames an anchor's asker. Planted bug reports-of-two-committees-add-up now names a new trap, since inheritance masks it in the old one, which stays. Scripted validators name reads by committee.
