# Founding again, in place of accepting a loss

> 2027-01-10, `1ae1ef63`. **Holds.**

## The problem

After more than `f` lost disks, operators ran `recover --accept-loss`, and the same network went on from what was left. That forks the ledger, since all that was given up stays validly signed.
Testers, who were models, found one wrong answer after another from it: [Z2141](../bugs/Z2141-after-an-accepted-loss-one-store-from-before.md), Z2280, [Z2142](../bugs/Z2142-a-lost-payment-covers-a-new-one.md) and [Z1933](../bugs/Z1933-lost-dust-is-never-delivered.md).
Each fix narrowed one story. The last refused the command beyond `2f` lost disks, and so left such a network no way on at all.

## The options

| Option | Outcome |
|---|---|
| Refuse a checkpoint that is behind for any sender | Built, and too weak: the old history may be ahead for all |
| Accept a loss only while `f + 1` vote | Built. No checkpoint is given up, but a receipt still is, and shops must cope with a ledger that goes back |
| An era in each signature | To refuse old receipts too is a new network in all but name |
| **A new network, from proved balances** | Chosen. It needs no rule in any validator or client |

## How the merge works

`lantern genesis balances` is in [`crates/remains`](../../crates/remains/src/lib.rs), and [the guide](../../docs/founding-again.md) has the steps.

- **It believes nothing.** A store may be a liar's, and replay verifies no signature. So it takes only checkpoints and entries, and verifies each. One with no news is passed over first, so the second store costs only its reading.
- **It opens no store.** Opening mends and cuts, and needs the key. It walks the files, so it also reads what was set aside, and records beyond a damaged one.
- **It settles by the safety crate's replay,** under a throwaway key. A first sketch only added and subtracted. That can leave a balance below zero when a credit is lost, and undoing it cascades.
- **It pays over a gap.** A validator parks a transfer whose predecessor is missing. Here the predecessor will never come, and its money has stayed with the sender. So the later receipt is honoured.

## What ran

We followed the guide on a local network: a payment, a merge of two stores, a new ceremony, and a payment from the old wallet's folder. The shop refused its old books, and began new ones.

Stores were then copied from four validators as they ran, with a million wallets and 510,000 transfers since the genesis. One took 4.2 s and 470 MiB to merge, and all four 7.2 s. That is one run each, of an unoptimised build on a busy machine.

## What it costs

- Every client must move to the new genesis, even for `f + 1` lost disks, where the old way needed nothing of them.
- Payments' ids begin again, so a payout that is repeated on the new network is paid again.
- Memory is the ledger, and about 50 bytes for each transfer above the checkpoint, by which two histories are noticed.

## What is left

Two histories were noticed only above the checkpoint that it begins from, until [it was made to fail closed](founding-fails-closed.md).
The safety crate still reads a store in which 0.2.0 has accepted a loss, and the simulator's traps of that stay until the old rules go. The shop's handling of a ledger that goes back stays for the same reason.
