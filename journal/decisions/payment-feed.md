# A payment feed that neither liars nor lost disks can make incomplete

> 2027-01-01, `4717b06`. **Holds.**

Validators have no index by recipient. Each numbers its own feed, and positions in two feeds are unrelated. A
merchant must still miss nothing when a validator dies, lags or hides payments, or when it changes gateway.

## The first design, and what was wrong with it

A subscriber read receipts from four validators, and its cursor named those. To change sources it noted the new ones'
positions, ran a quorum read, and read each old source that answered to its end. Outside testing found three faults.

- With 33 liars of 100, all four sources were liars in about one draw of 30, and a payment was then hidden for good.
- If the cursor's sources lost their disks, one at a time, nobody else was asked. 100 payments that every other
  validator still held were never shown.
- One source's word raised a gap. It was raised in 14 of 17 runs that missed nothing, so nobody could act on it.

A fourth was in the code: a page was copied once for each recipient in it, with its certificate. One valid page of 7.8 MB
ended the process.

## Options

| Option | Why not, or why |
|---|---|
| Read receipts from `f + 1` | Certain. But a scan from disk costs about 0.7 µs a transfer, so by arithmetic 12 gateways at 150,000 a second take 0.4 of a core at every validator, and each checks every certificate 34 times. |
| Compare the sum with a quorum read of `credited` | Free, but a read is only bounded between two moments, so a busy account never gives an exact figure. And a liar can make up the sum with old payments. |
| The gateway downloads every batch | Proves that nothing in a batch is left out, but resuming after five minutes would download 4 GB. |
| **Ask everyone for names, and a few for receipts** | Chosen. |

What made reading many feeds expensive was the disk, the hashing and the certificates, and none of them is needed to *name* a
payment. Validators already keep their last seconds of entries in memory, for checkpoints. Naming the payments in those
takes one table lookup for each transfer, and 24 bytes for each payment. We have not measured this at 100 validators.

Following all `n`, and not `f + 1`, then deleted the handover: there are no sources to change. It also makes the gap exact
enough to use. A payment is missed only if every honest validator has lost it, so a quorum must say so, and `f` cannot.

## Details that we got wrong at first, on paper

- **Losses must be forgiven,** or validators that lose their disks months apart add up to a gap. Forgiving them once
  `f + 1` others have been read to the end is not enough: those may be `f` liars and one honest laggard. So the `f + 1` must first
  answer a quorum read, which is what the handover had used.
- **The cursor stays before a loss** until it is forgiven or reported. Otherwise a change of gateway forgets the count.
- **A slow source always names the last 100 ms of a busy account's payments before a fast one has delivered them.** Without half a
  second of grace, every validator would be asked for the receipts.
- Reporting a gap only with the next periodic cursor was two seconds slower than before, and two existing tests said so.

On seven real validators, we took a cursor, made 100 payments, waited for a checkpoint, and wiped the cursor's first three validators one at a
time. Resuming from it gave no payments and three gaps before the change. Now it gave all 100, once each, and no gap.

## What is left

A page says that it skipped something, but not for which account. So a transfer that settled without a receipt of its own counts as a loss
for others who share that poll.

A cursor is as long as the committee: about 1.4 KB at 100. Resuming from beyond the validators' memory reads each one's log
from there, until an audit makes the rest needless. That is paced, at 50 pages a second for each gateway. A page is verified before its
repeats are dropped, so a gateway checks a certificate once for each fast source.
