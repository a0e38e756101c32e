# Small proofs

> 2027-01-10, `ef9f22c7`. **Holds.** It fixes [Z3601](../bugs/Z3601-a-stranger-spoils-checkpoints.md), and narrows [L2](../bugs/L2-spoiled-turns.md).

## The problem

A checkpoint needs a quorum to hold the same transfers, but for their last 3 s. Whoever gives one validator more news than the others can fetch in that time spoils the turn. With no checkpoint the disks fill, and payments stop.

**We found no small design without agreement that bounds this against a liar.** A follower cannot tell a liar's private news from an honest holder's. If it limits that, honest recovery slows, as with [the gate](the-gate.md) and [news on credit](../proposals/news-on-credit.md). If not, the attacker need only outrun it for 3 s in each turn.
Rules of validity do not help: one vote covers 8,192 transfers, and each can be delivered with its own 67 signatures. That is an argument, and no proof.

So we end the attacks that need no liar, and make the rest visible, so that operators can end them. No feed is rationed.

## The rules

Each only skips what has settled, or refuses what may be brought again.

1. **A feed lists a receipt with its last slot.** A follower that has settled that slot passes over it, in that feed alone. If the feed is a proposer's or a backup's, it remembers the slot in case the cut names the receipt.
2. **Log the smaller proof.** If a batch is not in the log, and receipts for its new runs weigh under half of it, those are logged. They keep its header, and so its date.
3. **Meter what callers have logged:** 256 entries a second, and eight seconds' worth at once. A large entry counts once more for each 16 KiB. Feeds, a batch's first certificate, listed gateways' own batches and whatever has settled are free. Listed gateways have a meter of their own.
4. **Show who withholds** ([since narrowed](../bugs/Z4352-a-liar-frames-an-honest-seat.md#the-fix)). A collector that a quorum has answered remembers who did not cover each transfer that fell short. If a certificate for it comes later, it counts those of them that signed. `lantern status --checkpoints` shows only what over `f` validators report, so liars cannot invent a count.
5. **An operator can shun up to `f` seats,** with no restart. The validator takes no entry from them. It still votes for them, and serves them.

A transfer stays unfinishable only if one of its signers withholds its vote. So a stock exposes a validator, and cannot be refilled once none is left.

## Where the first draft was wrong

| The draft | What was built, and why |
|---|---|
| A receipt's id is the hash of its slots, or a liar pairs a real id with a settled slot. So ids change with version 2, and that loses a turn | That lie matters only if the id is then marked as known for every feed. We do not mark it. So no id changes, there is no switch, and it works between any two validators on wire 6. A relayed page uses it only under version 2, since a relay hides its author's build |
| Thin only batches of 256 or more | The test by weight is enough |
| A run needs a receipt if its last slot is unsettled | Its last slot may be parked, with earlier ones missing. And if all is parked, the tree would be built for nothing |
| Meter by count | A sender can pad with **its own settled run,** which a receipt must hold too. That is 400 KB for one new transfer, so 32 entries would spoil a turn even at 4 a second. We saw this as we mended the tests that need large entries |
| Count a peer that covered the transfer in no try | Liars could take turns to withhold. So only the last try counts. The verdict waits 3 s, for honest votes that are on their way |
| Every signer that did not cover it is counted | **The first real run named an honest seat,** with 6 counts to the liar's 575. It lacked a run's first receipts, and refused the rest for the gap. So a try now counts against nobody if the transfer before it settled in the last 3 to 6 s. And status names no seat with under a tenth of the highest count |
| Build the tree on a verifier | It is on the rules' thread, and charged to the caller. It was not timed |

Our own first attacker failed too. One receipt settles a whole batch at a validator that has seen it, so the liar must cut its vote short in each receipt.

## What ran

`.` is a checkpoint, and `!` a lost turn. In the simulator, round trips take 300 ms. Among four, a twentieth of a core stands for certificates of 67 signatures.

| In the simulator | Before | Rules 1 and 2 | All rules |
|---|---|---|---|
| Forty padded batches, from a stranger or a liar's feed | `!!!!!!` | `............` | the same |
| No liar: 6,144 receipts | `!!` | `....` | the same |
| One liar's stock of 2,048 receipts | | | **`!!!`** |
| That, shunned, with `deliveries_per_s = 4` | | | `....` |

Among 4 and 31, a stock and a rival that is beaten at once each count exactly the liars. Five planted bugs are caught.

The real processes were four validators, 300 ms apart, at 500 payments a second. Each row ran once. Ours were debug builds, and shared four cores with the attacker, another run and other builds. So their latencies compare only within the last two rows, which ran side by side.

| The lab's scenario | Attacked turns | Payments confirmed | p99 |
|---|---|---|---|
| `burst` on 0.2.0 | `..!.!` | All | 340 ms |
| That, with batches twice as large; and with receipts of 84 KB | `.....` both. Signers were up to 3 s late in the second | All | 406; 434 ms |
| `burst` | `......` | All | 504 ms |
| `stock`, with the runbook after 151 s | `!!!!!`, then `.....` | All 165,000 | 664 ms |
| `stock`, which stops after four turns | `!!!!`, then `...` | All 120,000 | 852 ms |
| `stock` | **`!!!!`** | All | **492 ms** |
| The same with no attack | `.....` | All | **483 ms** |

Status named only the liar. Once it was shunned, nothing was fetched from it, and the victim took about 40 receipts a turn and not 2,000.

**Z3601 is weaker on real processes than in the simulator,** which charges the victim nothing for a delivery. Only one run of three lost turns, and we did not trace those two. So the real runs say little of its fix.
An earlier run of the runbook went the same way, with a p99 of 492 ms. But it failed the checker, since the attacker left more transfers in doubt than that can work out. The attacker now releases each stock after its cut.

Not run: `solo`, the scenarios of faults at size, a mixed network with 0.2.0, a siege among ten or more, and the replacing of a seat.

## What is left

| | The cheapest attack |
|---|---|
| Needs | One validator that votes in private, and is silent to collectors |
| Capital | 256 reserves, which it keeps: $26 at $0.10 each. By arithmetic, about 20 if long votes or long runs make each receipt large |
| Bandwidth | By arithmetic, 11 MB a turn among 100 |
| Does | Plants a rival at `f` honest validators, and gives a victim the receipts before each cut |
| Checkpoints | None, until it is shunned and the meter is lowered |
| Payments | Go on until the disks fill |
| Reads | Wait while a backlog drains. By arithmetic, 4,000 reserves could block them throughout |

[A tester](../runs/besieging-checkpoints.md) then passed the shunning with free first certificates, which is fixed, and framed honest seats, which is too.

These are argued, and not tested:

- A liar that only carries others' stock is not counted. Its only sign is the receipts that were fetched from it.
- Several liars' feeds can bring parts of fresh batches, or padding, faster than followers page through them. That needs no withholder. In a trial among ten very slow validators, it stopped votes for 46 s of 420 until they were shunned.
- A batch's first certificate is free. So a stranger who gets votes on several thousand batches a second, or on gigabytes a turn, may still outrun followers.
- A liar is not counted for a transfer that settles within a few seconds of the one before it in its account.
- An honest peer is counted if it was away or behind just when a try failed, and had signed. So a count is no proof.
- Padding still reaches the log if it is the sender's own run, or if it makes honest votes long. The meter bounds the bytes of that, but not in a feed.
- A flood of fresh receipts can use up a meter, and delay others' deliveries. That includes the gateways' meter, since one client may deliver 500 a second.
- [Z10](../bugs/Z10-no-room-to-catch-up.md) remains, and an old network keeps whatever stock it has.

## What lost

[Exact cuts](../proposals/exact-cuts.md) bound the attack on payments, but need an agreement, and block reads. A model tried the rest on `806db036`, and that code is not kept. [m] is measured in the simulator, [r] read, and [a] argued.

### Other ideas

| Idea | What came of it |
|---|---|
| Store and forward only new runs | **Kept,** as rule 2. It needs no new version. |
| No vote for padded or repeated batches | It bounds the wrong thing. Small receipts from batches with no padding lost every turn [m]. One voted batch yields 8,192 receipts, each of 5 KB and 67 signatures, and a liar can vary its vote in each. So the voting rate is no bound on waste. Once rule 2 is in, padding costs only those who are sent it [a]. |
| "A stock is in K9's price class" | No. K9 gives up two million reserves. Here 256 accounts were used again and again, since a stock thaws as it is spent [m]. |
| Small votes in version 2 | It would raise the deposit from about 20 reserves to 256 [a]. But validators must take whatever an old till verifies. So every verifier must first refuse the long ones, and receipts must show their version. The lineups keep receipts as they are. |
| Containment, with a cap on each signer's waste | A lying turn binds 67 signers to different junk, and the next honest cut must exceed the cap to hold it all. Signers cannot tell that cut from a liar's, unless a quorum lists its entries first. Junk that no cut holds still fills the disks, so it needs the quota, which blocks reads [a]. It keeps the fold, and so most of the code of exact cuts. |
| Undo old news without limit | A private credit can fund a fresh transfer, which is not old and cannot be undone. The state then has a negative balance [a]. And whatever a liar's cut gets signed can never be undone. |
| Undo everything for 10 s, not 3 | Tried. Bursts of 4,096 and 8,192 no longer won. With a slow processor 8,192 still did [m]. It triples a small deposit, and takes 44% more memory for the undo log. |
| Hold back old news that few list | See the throttles below. |
| Evidence | **Kept,** as rules 4 and 5. |

### A price in place of a bound

A frozen lane could stay shut for good, so that each 16 receipts burn a reserve. With small votes and the long undo, that suggests 500 to 1,000 reserves for each lost turn [a]. That is $50 to $100 at a reserve of $0.10.

A first part was tried. It ended the refill: `.!!!!!` became `.!!...` [m]. **But another attack was still free: `!!!!!!`** [m, with the meter off]. The victim holds the rival, and gets the receipt at once. Its lock is beaten before anyone has a proof, and it then refuses to vote, so nobody can finish the slot.

To mend that, validators must keep beaten locks, and spread proofs about settled slots. Otherwise a lane that only some have shut makes a stock with no rival, and holds up its recipients' reads. Wallets must learn to thaw such a lane, and a cancelled payment could shut an honest one. With small votes that is perhaps 700 lines and new receipts, for $6,000 to $12,000 an hour [a]. It is the next thing to try, if a price is wanted.

### Throttles

Each would give a true bound. All are [a], unless marked.

| Option | Why it lost |
|---|---|
| The same limit on each feed | An honest feed grows by 33 liars' limits, and is followed at one. |
| Throttle only old news, or only frozen lanes | Validators disagree on which entries those are. One takes a burst at full speed, just before it is old or known to be frozen. The rest then take it at the throttle's speed. **So each leak makes a longer halt than today's.** |
| Hold news aside until a quorum offers it | This is reliable broadcast, and needs no agreement. To have no leak it must cover collectors' and strangers' certificates too. It is the gate again, which bred six bugs [r]. |
| Signed tickets: each validator sponsors a quota of what it took first | The best of these. Every carrier charges the sponsor, and a sponsor that overspends convicts itself. But one holder's honest news spreads only at its quota. A hostile listed gateway becomes worse than today. It needs quotas, proofs, bans and a way to drain what the banned left. It was not built. |
| Prune what a quorum lists, with no common state | Three groups of `f + 1` can each prune another entry. Nobody then holds all three, and sums of credits cannot be merged. |
