# Attacking the gate

> 2027-01-08, `ef447faa`. **Holds.**

A model that wrote none of them attacked [the gate and seals](../decisions/the-gate.md), the shared disk rule and [the fetch scheduler](../decisions/one-fetch-scheduler.md). The verdicts are model-labelled.

## The decision

**The gate is off.** With it, one liar erases honest payments' receipts ([Z471](../bugs/Z471-a-seal-erases-a-receipt.md)), and could get seals even before the switch ([Z472](../bugs/Z472-seals-before-the-switch.md)).
Without it, `f` liars with a stock can stop payments ([L2](../bugs/L2-spoiled-turns.md)), as in every release so far, but nothing is lost. Data comes before availability.
Our first trap lost nothing, since a signer logs what it fetches while the liar's allowance lasts. The simulator still runs the gate's tests, in the same networks.

## What held, by reading only

- A seal settles nothing uncertified, and so splits no ledger. Every proof compares the whole transfer, and a seal's id covers all of its transfers.
- A note moves no cursor, so no read misses a payment by it. Openings and parked transfers settle from a seal by the same code as from a batch.
- The disk rule and the scheduler showed no fault. No new trap was aimed at them.

## The siege of 100

It is starved, and shows no deadlock. In eight turns validator 0 noted 1,004 entries, at 65 to 190 a turn, and 713 of its fetches timed out. A 160th of a core takes about 0.35 s to verify one.
With twice the processor and a fifth less allowance, it stopped noting at 1,172, and the next honest turn, the seventh, made a checkpoint. Each ran once.

So every validator must verify all that the others have let in, before any checkpoint: seals spare the disk, and not the processor. A whole core would need about 3 s for this stock. An ordinary run has no stock, and now no gate.
The test stays ignored, since it takes minutes.

## To try before it is switched on

None of these was run then. [A later attempt](../decisions/seals-that-are-receipts.md#the-four-attacks) played them.

- A hostile listed gateway's fresh bursts are free, and many addresses can drain the allowance for deliveries.
- Liars' wants are unpaced while a checkpoint is overdue. A restarted signer forgets which seal a liar may be hiding.
- An archive forgets at a restart which receipts it lacks from before its snapshot.
- Sieges with lost disks.
