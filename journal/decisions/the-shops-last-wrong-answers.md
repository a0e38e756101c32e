# The shop's last wrong answers

> 2027-01-10, `286bb37a`. **Holds.**

Eight wrong answers of the merchant service had been narrowed, and a second reader had refused the proofs that they could not be mended. Models did this work and that reading. Nothing here was timed.

| Bug | What was done |
|---|---|
| [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md), [U40](../bugs/U40-a-reboot-halts-the-treasury.md), most of [U5](../bugs/U5-two-copies-sign-for-one-slot.md) | The mode is gone from real networks |
| [Z1875](../bugs/Z1875-a-liar-dates-a-payment-late.md), [Z170](../bugs/Z170-an-old-payment-hides-a-missing-one.md) | The service says that it does not know |
| [U15](../bugs/U15-blocked-payment-expires-its-invoice.md) | Validators list what was only a sum |
| [U20](../bugs/U20-a-payment-has-no-one-date.md) | A new proof |
| [U7](../bugs/U7-every-record-goes-back-together.md) | Still open |

## The send log

The second reader's cure was a *mark*: validators keep the head of each shop's log, and the shop acknowledges nothing until a quorum has it. The last option was built in `c42d8daa`, and taken out again.

| Option | Verdict |
|---|---|
| Marks at validators | It shows a loss, and restores nothing: the invoices and cancellations are still gone. It is new state for each account, which a recovery must bring back, or else each restart of the validators halts shops. No invoice could be opened or cancelled without a quorum |
| A payment to oneself as the mark | It needs no new message, since a transfer that no log remembers already halts. But no cancellation could be acknowledged during a halt, in an empty account or in an outage, which is when most are made. It does nothing for invoices, or with no key |
| Halt if both the table's server and this machine have restarted | It would catch most restores of every disk, and no snapshot of memory. So it narrows U7, closes nothing, and halts after a site's power cut |
| Require the table only where there is a key | A service with no key still loses invoices that it acknowledged |
| **Require the table on a real network** | It prevents the loss, where a mark only shows it. It is built and tested already |

**Why it lost.** The smallest real shop would need PostgreSQL on a second machine, and every shop with files would stop at the upgrade. We had set out to keep files for those who choose them.
So a real network still makes its operator choose, and what files cannot do is [proved](../bugs/Z50-snapshot-of-the-whole-machine.md#the-proof-for-a-second-reader). [U7](../bugs/U7-every-record-goes-back-together.md) is the same limit, for a table that goes back too.

## A mock that thaws

The tests' gateway did not thaw, so most tests never met a proof of the slot, a cap on the value in flight, or a resumption that opens a lane. With thawing on, and the branches for other networks deleted, 36 of 388 failed. One of those was a new test's own fault.

| Cause | Tests | Was the product wrong? |
|---|---|---|
| A proof or an opening takes a slot, a line and an event, or the mock held the proof in place of the payout | 27 | No |
| The cap split a run of two | 2 | No |
| Resuming opens a lane, which takes funds and time, and replaces fillers | 3 | No |
| The mock's reads of lanes were never undecided, and never held | 2 | No |
| A write-off raced the closing of a lane | 1 | [Yes](../bugs/Z4222-an-empty-write-off.md) |

Three more failed only on a busy machine, one waited for ever, and nine failed only on PostgreSQL, where a backup takes a restart. All had the first cause.

The failures were not the whole danger. After a restart, a test that had a gateway keep "the payout" now got the proof, and two such passed without testing anything. So the mock lets a proof through, and counts it apart.
A test that relies on a run of several payouts, and still passes under the default cap, was not looked for.
