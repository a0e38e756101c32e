# Ids across lanes

> 2027-01-08, `955fbc83`. **Holds.** Only the rule that was chosen, dates and the all-clear were built, and the last was removed. The rest is argument.

## The problem

A closed lane may yet pay an id that another device signed there ([Z360](../bugs/Z360-an-id-paid-in-two-lanes.md)). We want a thawed owner to pay any new invoice at once, and no old one twice.
`2a72bfd9` believed a date in the id. The payee chooses that date, and is who gains ([Z490](../bugs/Z490-an-id-that-is-dated-ahead.md)).

## What a wallet can know

Take a deadlock, and an invoice that the closed lane can afford. In one history the invoice is new. In another, the shop showed the same bytes to the other device before the thaw, and a gateway keeps that transfer.
Reads, locks, clocks and the shop's answers are the same in both. A read's flag may be one liar's, so it does not show that the slot is beyond a third rival.
So with today's reads, and a first device that signs whatever it is asked to, the second must ask in both histories or pay twice in one.

## Options

| Option | Why it lost |
|---|---|
| The date at which this device first saw the id | The other device may have seen it earlier, and they share nothing but the ledger. |
| No device signs an id that is dated ahead | Safety then rests on both devices' clocks, and on neither running `8cf3c353`. A slow clock would stop ordinary payments. |
| Validators lock no new payment in a closed lane | A withheld certificate may have only `f + 1` honest voters. To finish it, as a fresh read must, the others have to lock it anew. If one holder's word is enough for that, a liar brings in the hidden transfer. If `f + 1` are needed, `f` liars and one honest validator that the wallet's read missed bring it in. |
| The opening lists what the closed lane may still pay | This looks sound. A validator refuses an opening that omits one of its locks, and afterwards takes only listed transfers and refunds. But two devices that know different rivals then sign rival openings, where today they agree if the heaviest is the same. The list must also outlive pruning and lost disks, and a lock that has dropped a rival cannot be checked against it. |
| The wallet is shown a quorum's votes for the known rivals | This rules out a third rival, with no new rule for validators. It says nothing of the slots behind, so ids up to the hold less the lightest rival stay in doubt. To free those too, no named transfer may leave a device until a read shows the slot before it settled. Gateways would have to hand out votes. It is the most promising. |
| **Doubt every id that a closed lane can afford** | Chosen. It rests on no clock and no payee, and deletes a constant, a table and a format. |

## The price

A true deadlock never ends. After one between 1.00 and 2.00, every invoice of up to 2.00 needs its payer's word for good: a question in the browser, or `--not-paid-before`. Larger ones, and payments with no id, need none.
If either rival wins, the refund empties the lane, and the questions stop. A user who is asked often will stop reading the question. What that can cost is at most the hold.

## The all-clear

2027-01-08. We set out to build one of the two designs above. A second reading, by a model and with nothing run, found these:

| Design | What is wrong |
|---|---|
| A quorum's votes for the known rivals | After 1.00 against 2.00, every id up to 1.00 stays in doubt. Even the third rival may not be ruled out: a wiped voter learns only locks from before its fence, and an uncertified rival may have been voted for in a later batch, by a validator whose clock is fast. |
| No named transfer leaves until a read shows the slot before it settled | A read takes medians. With `f` liars, one honest validator that was secretly given the lighter rival's receipt shows one device that slot settled, while the other device's quorum shows it open. Payouts and `Wallet::sign` also queue named transfers, as `8cf3c353` does. |
| The opening lists what the lane may pay | It still looks sound, and is the only one that needs nothing of the owner. It changes what validators vote for, rows, checkpoints and recovery. It was not built. |

What gateways cannot show, each device knows of itself. So each says once that the lane can pay nothing of its own but the known claims, in a payment to itself. That needs no store, no clock and no rule for validators, and survives a restore.
The reference names the claims, so a wallet from which one is hidden goes on doubting.

**It rests on the owner's count of devices,** where the question that it replaces rested on the owner's memory of each invoice. One word from one device was simpler, but then nothing checks the other's queue.
A wallet refuses to sign an all-clear that comes as a link. One of `8cf3c353` does not, if its user agrees to pay their own address.

**What is still missed.** The owner must act once on each device. With a lost device, or a queued payment that no validator holds, the questions never end.

**We removed it the same day.** Its first attack paid an invoice twice ([Z690](../bugs/Z690-a-stand-in-gives-the-all-clear.md)), and after the fix an old backup still could. The attacker would have kept it.
But restoring a backup is an honest mistake, and the all-clear bought only fewer questions. `4bd05d1e` and `95b5c09c` have its code. So the price above stands, until an opening lists what its lane may pay.
