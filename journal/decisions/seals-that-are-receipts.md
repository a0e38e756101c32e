# Seals that are receipts

> 2027-01-09, `619b9194`. **Superseded.** The gate and seals were [taken out](taking-the-gate-out.md).

## The problem

[The gate](the-gate.md) bounds [L2](../bugs/L2-spoiled-turns.md) and [Z10](../bugs/Z10-no-room-to-catch-up.md). But its seals settled transfers and gave no receipts, so one liar could erase one ([Z471](../bugs/Z471-a-seal-erases-a-receipt.md)).
A signer cannot tell an honest maker, which keeps the certificate, from a liar. So either `f + 1` validators store the attackers' padded certificate, or the seal itself must serve as a receipt.

## The options

Only the last was built. The rest are reasoning and arithmetic.

| Option | What came of it |
|---|---|
| Seal only a lane that is known to be contested | It saves the receipts that validators could get again by finishing, and no others. A payer signs a rival, by malice or on a second device. The liar completes the shop's certificate, has it sealed, and drops it. The shop has the money, nobody can certify the payment again, and no invoice is credited. Offers would also need proofs, which are dropped as the slot settles. |
| Signers log each receipt before they sign | A receipt among 100 is 5 KB, and shortfalls can pad it to 2 MB. Everyone would log all that any one let in, which is Z10. A liar can also hold the seal until those are pruned. |
| `f + 1` signers must have logged the entry | With the liars silent, that only halves the padding. |
| Each signer keeps an erasure-coded share | It bounds the disk, but needs a new way to gather every such receipt, and has the same trouble with pruning. |
| A new kind of receipt | Every verifier, in three languages, and every till would have to change. |
| **The seal is an ordinary certificate on a new batch** | Chosen. No format changes, and whoever settles from it has receipts. |

## The rules

- A seal's batch holds only the certified runs. Its header has a fixed **mark** in place of the hash of the senders' signatures. A receipt's verifier treats that field as opaque. A voter checks it, so nobody can get a vote on a marked batch.
- **A run is sealed exactly as some certificate covers it.** Otherwise a liar could have a run's last transfer sealed alone, and give a shop a valid receipt that never settles.
- So **having settled a transfer is no longer proof** for a signer, since the ledger does not say where a run began. That route is deleted. A signer fetches the entry, even when its disk is full.
- **A vote and a seal's signature are no double vote.** A validator that locked the loser must sign for the winner.
- Only a seal with no shortfalls passes the gate for nothing, or liars could cut one into thousands of padded parts.
- Archives no longer track sealed slots that lack receipts. That file is deleted.

The model has the second rule, and a counterexample without it. It holds in 804,357 and 24,389 states. Its property about receipts is true by construction, so the evidence for that is the traps. Each of the eight planted bugs that the traps of seals must catch was caught.

## What it costs, with the gate on

- **A sealed receipt bears the seal's date.** A merchant may take a payment for late, as it may one that validators finished. A liar can also have any old payment certified again under today's date.
- **P3's words need care.** A validator still votes for one transfer in a slot. But its signature on a marked header can be for that slot's winner, in the same domain. Beyond `f` faults, a sealed receipt and a plain one for its rival convict nobody.
- A batch has one run for each sender, so one sender's separate runs take a seal each.
- A staked run may be longer than a seal's limit, and then goes alone. Among 100, liars with stakes can keep back 12 MiB, where it was 3.
- A starved validator seals more slowly, as below.

## Wrong guesses

The siege of ten got worse. We blamed the fetches that replace proof by settling, and added a memory of proven runs. That was not the cause.
Wire 5 is frozen, and has no request that carries a vote, so signatures now travel as replies. Those wait behind fetched entries. Each row is one to three seeds, and the test needs 18 payments.

| Siege of ten | Validator 0's seals | Payments | A read afterwards |
|---|---|---|---|
| The old seals | not counted | 21 | 5.5 s |
| The new seals | not counted | 19 | 17.8 s |
| With the memory of proven runs (kept) | 18 to 21 | 16 to 18 | 13 to 14 s |
| That, if signatures skipped the queue (a trial) | 42 to 47 | 21 to 23 | 1.8 to 6.7 s |
| Or fetching nothing from an awaited signer | 21 to 23 | 24 to 28 | 12 to 13 s |
| **Or fetching one entry at a time from it** (kept) | 20 to 24 | 19 to 22 | 12 to 14 s |

Fetching nothing was turned down, since liars' wants could then keep a validator from an honest peer's feed.

## A real stock

The tests signed their stock's votes themselves, so it left no locks or rivals. `real.rs` asks for the votes, and checks that every honest validator has a lock and the proof of the contest.
The old tests stay. Each row ran once. `.` is a checkpoint, `-` a liar's turn, and `!` a lost honest turn.

| Scene | Turns | Peak log, of 16 MiB |
|---|---|---|
| Forty full-sized batches a turn, real stock, no gate | `!!!!!!` | |
| The same with the gate | `!!.!!.!!.!!.`, as with the signed stock | |
| Siege of four, real stock, open gate | `.!!`, and votes stop | |
| Siege of four, signed stock, 60 turns | 15 checkpoints | 2.9 MiB |
| Siege of four, real stock, 18 turns | `!!-!.-!!.!!!.!-!.-` | 4.2 MiB |
| Siege of four, real stock, 60 turns | 15 checkpoints | 8.5 MiB |
| Siege of 31, signed stock | `.......-.-.-` | 1.8 MiB |

The first two and the real siege of 60 ran on earlier steps of this change, and are too slow for CI. The real stock's 12,960 locks and proofs treble the log. The gate does not bound those: that is K9.

With seals, seeds 1000 to 1389 had no violation beside hoarders, beside reboots and cramped disks, or beside the worst liars. Beside lanes and sluggish readers one failed, which was [Z1242](../bugs/Z1242-a-crowded-validator-takes-no-seal.md). With that mended, 1000 to 1999 passed there.

## The four attacks

| Attack | What came of it |
|---|---|
| A hostile listed gateway | Its padded batches stopped votes in the second turn: [Z1241](../bugs/Z1241-a-gateway-walks-round-the-gate.md), fixed. Bursts with no padding were not played. |
| Many addresses drain the allowance for deliveries | Sixteen keep out a receipt for as long as they go on: [Z1240](../bugs/Z1240-sixteen-addresses-keep-out-a-receipt.md), fixed. [Z1600](../bugs/Z1600-many-payers-delay-a-receipt.md) is left. |
| Liars want everything sealed | `!!!!.!!-!!.!!!!!.!`, with a peak of 3.0 MiB. Checkpoints come a turn or two later, and no vote stops. |
| A signer restarts | The liar gets one more signature from it, and no more. |
| An archive restarts | It has nothing left to forget. |
| A disk is lost in a siege | Among seven with one liar, the validator recovers, and no vote stops. |

## The siege of 100

[U63](../bugs/U63-the-siege-of-a-hundred.md) traces this further, and mends a part. Before that, **it made no checkpoint in its eight turns.** Validator 0 noted 981 entries with the old seals, and 713 with the new. We stopped both runs before their last read.
Each validator's allowance is the same in any committee, but each must verify what all the others let in. And the allowance counts bytes, while among 100 the work is mostly signatures.
An entry takes 0.5 ms for its bytes and 1.7 ms for its 67 signatures, so a 160th of a core verifies about 90 in a turn. The 67 let in 335 a turn until the gate shrinks, and well over 1,000 in all. That takes over twelve turns, and the test has eight.

As a trial, a delivery also paid 2,500 bytes for each signature. Validator 0 then stopped noting at 433 entries, in the sixth turn, and the next honest turn made a checkpoint: `!!!!---.`.
A read then worked, in 39 s. It still failed, with 6 payments finished of the 8 that the test needs. That trial is not in the code. It makes a plain receipt thirty times dearer among 100, which makes Z1240 cheaper.

This is not only the test's scale. By arithmetic, 24 MiB of the smallest entries at each of 67 validators take one whole core about 550 s.

## The watch

The simulator's watch passed over signatures for seals. It now checks that an honest validator signs only what was offered, and only runs that votes have certified from their start. It caught the planted bug `seal-for-a-settled-slots-rival`.

## On real processes

A debug build with the gate switched on, and with the waiting list, stood [the siege of 60 turns](the-gate.md#runs) once, at 1,000 payments a second on six busy cores. It lacked U63's changes.
The three honest validators took 2,684 padded batches, and made 20 checkpoints. All 182,000 payments were confirmed, the slowest in 464 ms, and the slowest read took 7.8 s. The lab reported 450 MiB of disk, in a budget of 512. No merchant or indexer ran, so nothing read the sealed receipts.

## What switching on still takes

We would keep the gate: we know of no way left for it to lose a receipt. In order:

1. **Have a new tester attack the seals,** above all the mark, whole runs, and whatever trusts a receipt's `issued`.
2. **Judge Z1600.** A stock from many payers can delay a receipt beyond the 30 s of P7.
3. **Read votes and signatures ahead of fetched entries,** until the siege of 100 passes.
4. **Give a seal's signature a request of its own,** in the next version of the wire. Then delete `await_signers`, see whether `follow/proofs.rs` still earns its place, and retire `Entry::Seal` and `SignedSeal`, which nobody makes.
5. **Teach every checker the mark.** Only `DoubleVote` and the simulator know it. Look at the lab's checker, the one in Go, and the fuzzer's validator. Put the mark in P3, and add a sealed receipt to the vectors. Only Rust has verified one.
6. **Give `Protocol::SEALS` the next number** on a branch, as this patch does. On real processes, run the siege of 60 turns with a merchant and an indexer, check every receipt, and measure honest load and recovery.
7. Switch on by a roster, and state the bound that remains, [Z470](../bugs/Z470-a-stock-with-no-padding.md).
