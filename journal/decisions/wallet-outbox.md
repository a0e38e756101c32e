# A wallet that cannot sign twice

> 2027-01-01, `0314bff`. **Holds.** A simulated power cut [has since been tested](tests-that-can-see.md#syncs).

## The problem

In this family of systems honest users freeze their own accounts. A payment times out, the wallet builds a new one for the
same slot, and the votes split. Sui's tracker has it more than once (MystenLabs/sui #21043, #15532). We had to survive a
crash, a timeout, a second process, a restore from the phrase, and a payout of 100,000 rows.

## Where the outbox lives

| Option | Why not, or why |
|---|---|
| A file for each transfer | 100,000 files and fsyncs for one payout. |
| Our own log, with a file lock | We would write torn-tail handling, an index of keys and history queries again. |
| SQLite | One transaction takes the sequence and stores the transfer, under a lock that all processes respect. |

We chose SQLite, and built neither of the others. The sequence is the primary key, so even a bug cannot store two transfers
for a slot. It uses a rollback journal with `synchronous = EXTRA`: with `FULL`, a power cut just after a commit can bring
the journal back and undo it. We have tested `kill -9`, and not a power cut.

## How much can be spent

A signed transfer that is not funded holds its slot, so the wallet must know its funds before it signs.

The obvious sum is a quorum read's balance, less the pending transfers from the read's `next` on. It is wrong. The read
takes a median of each counter, and medians can come from different moments: `next` may include a transfer that `debited`
does not, and then that money is counted as free.

So the outbox keeps a *tally*: the next sequence, and all that was ever signed away. Funds are the read's `credited`, less
the tally, less the reserve. `credited` only grows, so an old read errs on the safe side, and the tally changes under the
same lock that signs. A restored wallet has no tally, and takes it from two reads in a row that agree, which pins one moment.

Each payment costs one quorum read. We could skip it while an old `credited` covers the amount. We do not, because the read
is also what shows that a folder is an old backup.

## Keys for payments

The wallet signs once for each key that the caller gives. For a payout we thought of deriving the key from the file. Its hash
changes when someone mends a row, and its name changes with a rename; either pays everybody again. So `--id` is required, and
a row that differs from what was signed under its key stops the payout.

## Measured

A localnet of 4 validators, release build, one run each. The 32-core machine had a load average above 400, so the wall times
are noisy.

| | Wall | The wallet's CPU |
|---|---|---|
| A payout of 100,000 rows | 7.9 s | 3.0 s |
| Resuming one that was killed near row 28,000, after every validator restarted | 6.7 s | 2.8 s |
| Finishing 4,096 transfers that had settled before such a restart | 7.0 s | 0.7 s |

The last is the slow case: restarted validators do not vote again on what has settled, so each receipt is fetched alone. The
outbox takes about 800 bytes for each transfer of a payout, with its receipt.

## What went wrong

- **A false "nothing was signed".** The first version checked funds twice: early, to fail fast, and again under the lock.
  The early check used a list of unsigned keys from before the read, and a tally from after it. With three wallets racing on
  the same keys, 17 of 27 callers whose key had been paid were told that funds were short. A caller who believes that pays
  again some other way. The racing test found it on its first run. Now there is one check, under the lock.
- **The tally was read before the quorum read.** Another task's payment then looked like a foreign one, and sent the wallet
  down the slow path of a restore. It is read afterwards now.
- **A restored wallet queued behind what it found,** rather than finishing it first. If a found transfer lost to a hidden
  twin, the tally would be wrong. It now finishes them, and only then takes the network's counters.
- **A frozen account was detected by a look.** That is one validator's word, and the one asked may lack the proof. It now
  asks a quorum for the undecided list, starting at its own slot.

## What it cannot do

Two folders with one key can still sign at the same moment. A transfer that nobody shows cannot be found. And once a receipt
has expired, a read proves that the slot settled, but not by which transfer: the wallet records *settled*, not *confirmed*.
