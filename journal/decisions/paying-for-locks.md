# Paying for locks

> 2027-01-02, `8d1f4c1`. **Holds.** A receipt has since gained [a second Merkle
> path](../incidents/attacking-the-new-receipts.md#a-receipt-for-every-transfer-of-a-run).

## The problems

Outside testing found three, with one root: a validator kept things for ever that cost their maker nothing.

- **One small wallet halted the network.** It had `f` validators lock a run of 4,096, and the rest certify a rival that moved the money on to a new account.
  350 accounts, in 22 s, made two of four validators exit on a 256 MiB budget. Every failed cut also wrote all the locks again.
- **One liar filled a recovering validator.** Recovery kept every rival that any peer reported for a slot. A minute of lies left 31 MB, which the next to recover inherited.
- **A confirmed payment could be lost.** A receipt named its predecessors only by a running hash, and voters kept *trails* of ids to expand it. A recovering
  validator kept the first eight trails that it heard, so eight false ones crowded out the true one. Once `f + 1` disks had been lost, one at a time, a valid receipt never settled.

The last is what happens when a cap is put on something that liars supply: they fill it first. So either the validator must not need the thing, or the thing must have a price.

## What we chose

[The design](../../docs/design.md#depth) has the rules. A receipt brings its own predecessors, so trails are gone. Depth is bought with a stake, which bounds both locks and
receipts. Recovery keeps two transfers for a slot, and refuses a report that no honest validator could give.

Measured in the simulator, after two checkpoints and a restart, with 32 attacking accounts (`crates/sim/tests/lasting.rs`). "Before" already has the limit on depth, and so shows what recovery alone added:

| Bytes for each reserve | Memory before | Memory after | Log before | Log after |
|---|---|---|---|---|
| Locks abandoned at one validator | 5,617 | 5,673 | 12,156 | 2,310 |
| Frozen accounts | 7,920 | 7,107 | 14,120 | 2,800 |
| Frozen, then a recovery with eight pages of lies | 167,607 | 12,059 | 142,720 | 5,330 |
| The same with 16 validators, each shown another run | 110,589 | 12,069 | 70,564 | 5,326 |

With 1,023 abandoned locks and two minutes of failed cuts, a validator wrote 4.3 MB. It now writes less than one copy of them, 174 KB.

## Options that lost

- **A fixed depth of 16.** A sender of 5,000 a second, at 430 ms round trips, would need 135 accounts.
- **Keeping each voter's run in recovery.** It is exact, and multiplies the state by the size of the committee.
- **Settling a transfer ahead of its predecessors.** In a model it can deadlock.
- **A short receipt beside the long one.** In simulation one was stranded with no disk lost, and a follower that skipped one in a feed certified a slot twice.
- **Dropping the reported locks that look too deep.** If the depth is ever wrong, that is a double spend: the model finds it (`dropping_locks_that_look_too_deep_spends_twice`).
- **Hashing the network's id into the stake address.** The id hashes the opening balances, so no genesis could have held a stake. Nothing needs the address to differ between networks.
- **A stake address that is any hash.** Spending from one would take a discrete logarithm, which is enough. But an address that is not a point needs no assumption, and wallets that refuse such
  recipients also stop people paying into someone else's stake by mistake. Finding it takes two tries on average, and is needed only for a run of more than 16.
- **One Merkle path for each run in a bundle.** It is eight times smaller for a busy sender. But the receipt for the first row of a payroll would then have to carry the whole
  payroll, and every reader of a bundle would have to pick its own transfers out of other people's. So each transfer keeps its path, as before, and only the run is shared.
  In memory the inclusions of a run share one list, and each is whole, so no code can make a short receipt by filtering a bundle.

## The read that said nothing

Keeping two has a price. A sender signs three transfers for a slot, and has one certified in a pocket. One of its honest voters loses its disk, and hears the two decoys first. If that
is the only honest voter in a read's quorum, the recipient was told its balance, with no word of anything undecided.

No bounded memory can keep the list exact. The certified transfer may be reported by just one peer, and each of `f` liars can report another that looks the same. So the lock notes that
there were more, reports pass the note on, and while any such slot is open the validator tells every reader that its list is incomplete. The model breaks freshness without the note, and without passing it on.

The warning is blunt: it appears for every account, perhaps for ever, and one reserve plus any validator's recovery is enough to cause it. It costs a reader one more round, and blocks
nothing. A Byzantine validator could always cause the same. It now [says how much may be missing](../incidents/attacking-the-new-receipts.md#the-warning-on-every-read). We considered two other ways to sharpen it, and built neither:

- A Bloom filter of the dropped recipients. Later recoveries must inherit it, so one liar can report a full one.
- Counting who reports each candidate. A certified one has at least `f` honest reporters, less those not heard from, so after hearing nearly everyone most could be ruled out.
  That needs a recovery that goes on listening after it has its quorum.

## What we got wrong

- The first measurement after the change gave 17.7 KB for a staked account. We blamed lists that double their capacity, and slowing their growth saved 0.3 KB. The rest was the cache of batches:
  finishing tried a frozen account's whole run again and again. Trying only the contested transfer brought it to 11.3 KB.
- Adopting one lock used to log all of its account's. A liar that reported a staked account's locks one at a time could have had 1.3 MB written for each. Only the locks that change are logged now.

## Checked

The model holds in every scenario, with two new ones. The simulator found nothing in 4,000 ordinary seeds, or in 5,000 with hoarders. In those, a list admitted 418 times that it
had forgotten a pocketed transfer, and 164 reports were refused.

On real processes, with four validators, a debug build and a busy machine, one run each. Neither broke a promise:

| Run | Result |
|---|---|
| `--rate 5500 --hot-sender-rate 5000 --seconds 15 --wipe-at 4`, the sender staked | All 82,500 confirmed, with p99 62 ms. There was no wide-area delay, so this needs little of its depth |
| `--rate 1000 --seconds 40 --abuse hoard --disk-budget-mib 256 --wipe-at 20` | All 40,000 confirmed, with p99 57 ms. The hoarder spent its 999 reserves in 5 s, and left at most 14,768 locks at a validator, whose disk peaked at 18 MiB |

No test fills a real disk budget with locks, so the room that the pruner keeps for rewriting them is checked only by reading.
