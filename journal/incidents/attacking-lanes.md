# Attacking lanes

> 2027-01-08, `bab063bd`. **Holds.** A reader who had not written [lanes](../decisions/lanes.md) went through validators and gateways, and scripted what looked weak. No real processes were run.

## What broke

| Bug | The attack | Now |
|---|---|---|
| [Z324](../bugs/Z324-a-stranded-opening-stops-every-recovery.md) | For three reserves, an owner left an opening that made every honest report look false. No validator could recover or reboot. | Fixed |
| [Z322](../bugs/Z322-failing-openings-crowd-out-a-deep-one.md) | Two staked accounts kept a deep row's opening out of every batch. | Fixed |
| [Z320](../bugs/Z320-a-crawl-after-an-opening.md) | Payments that were sent with an opening went one for each round trip. | Fixed |
| [Z321](../bugs/Z321-a-false-dropped-rival-blocks-a-thaw.md) | A liar's claim to have dropped a rival blocks a thaw. It was a known limit, with no test. | Open |

The worst lay in an older rule that lanes had hardly touched. It assumed that a depth never falls.

## What held in the simulator

**Keeping a hint from a blocked payment's holder.** A collector that has locked the opening keeps no hint, and passes it on only within its limit on what it tells everyone. So a liar handed each of 66 collectors one blocked payment every millisecond.
The holder still knew after 644 ms. It has another way to learn: collectors also try the opening, and its own refusal of that is the hint.

**A staked owner's storm.** The first storm had no stake, so every row had the same window. A second adds far openings and long runs, with wipes, reboots and a checkpoint. Without Z324's fix its first seed fails. With it, 1,000 seeds passed.

## What held by reading only

| Part | The attack | Why it fails |
|---|---|---|
| Undo | Cut between two openings that settled in either order, or between an opening and the credit that funds it | A row is a function of the set: its own base and payments, and the next base that is kept. Credits are undone in the highest row, which merges downwards. A negative row spoils the cut. |
| Undo | Keep a payment, and undo its lane's opening | A cut holds a prefix of each lane, and the opening is its first slot. |
| The chain of checkpoints | Two states of one size, or a smaller one with more rows | An opening counts as a transfer, and a lane's count is its transfers. So a larger set still has a larger count. |
| Installing | Split an address's rows between chunks. Have a lane that the checkpoint lacks, or lack one that it has | Rows are written, loaded and compared by lane. A lane that it lacks goes beyond it from its first slot. Replay passes over the locks of spent lanes. |
| Settling | Park several openings, and fund them in any order | Each pays its owner, which wakes the next. |
| Voting | Overdraw through a failed, late or dead opening | Reach and ceiling cover each order of votes. A dead opening is ignored only once the row has passed it. |
| Finishing | Starve one lane with another, or hang a read on a blocked lock | The lane is drawn afresh for each batch. Every refusal for a ceiling names an opening that the holder's own rows bear out. |
| The pool | Block an honest payment with a returned rival | The rival needs the owner's signature on that very slot. To send it again hands it back to the pool, where a refusal clears it. |
| The pool | Starve a new lane with replays from old ones | A lane that loses its place waits 1 ms, and the replay is then out for votes. |
| The old read | Have `next` pass a certified transfer that has not settled | Only spent rows lie below the oldest, and they can fund nothing. |
| An older network | Get an opening locked, by a vote or a report | Both ask whether the network thaws. |

## Limits that were seen, and left

- If an owner once signed an opening that its row has since passed, a liar can use that to have its stuck payments flagged as blocked. They still settle. A holder cannot ignore such a hint, since a peer that has dropped a rival opening really does refuse for it.
- The medians of `lane_next` and `lane_balance` can come from different moments, so together they do not prove a transfer dead. Both SDKs take a row that `f + 1` witnesses give alike.

## A second reading

Another reader went through the fixes above at `10b4bf1b`, and looked for more old rules that lanes had made false. It found one: "a frozen account loses no lock" ([Z325](../bugs/Z325-a-blocked-payment-missing-from-the-list.md), fixed). All the rest is by reading only.

| Part | The attack | Why it fails |
|---|---|---|
| Z324's fix | Make a depth or a window fall | Rows and stakes never go. No opening can be certified in a spent row, so the oldest lane only rises. |
| Z324's fix | Pile up stranded openings with one inherited stake | A lane inherits only once the rows below are spent, and that drops their openings. |
| Z322's fix | Keep a deep row from winning | Each batch draws afresh, and a row that does not fit takes no room. Many staked accounts still make the wait longer. |
| Z320's fix | Have a gateway resend at once for ever | That needs `f + 1` refusals, and a transfer covered each time. |
| A relay after `Early` | Say `Early` to get a pipe | Offers and each writer's bytes keep their limits. |
| `Lock::keep` | Have a doubt's `others` hide the lightest or heaviest opening | It drops only the middle of three, and never one of `others`. Reach and ceiling walk every candidate. |
| Reads | Cut a row, so that a certified lock looks dormant | A certified cut leaves room for every certified payment. The bound on dropped rivals is worked out again for the cut row. |
| The list | Move a lane between blocked, frozen and thawed during round one | Each of the three is listed or added up. The greatest `unlisted` is enough, since it bounds each transfer and not their sum. |
| Pruning | Replay a vote on an opening that `keep` has since dropped | The vote's record comes before the merged lock's, which replaces it. |
| Checkpoints, backfill | Undo a middle opening, or lack a whole lane | Frontiers, comparisons and missing stretches go by lane. Undone rows merge from the top down. |

The indexer's set of slots and its holes go by lane too. The rest of the indexer, the gateway's feed and the validator's following of feeds were not read.
