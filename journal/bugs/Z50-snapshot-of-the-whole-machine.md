# Z50: A snapshot that takes the database and the send log back together goes unnoticed

> 2027-01-02, `dc35bdc`. **Partly fixed.** [A shared table](../decisions/a-shared-send-log.md) mends it. With a log in files, [call-offs](../decisions/call-offs.md) mend it for payouts, but for [what is left](#what-is-left). The rest of this page is from before them.

## How it showed
A payout is cancelled, and the machine's disk is put back as it was before. The payout is sent. A slot whose transfer only a gateway holds is signed again.

## The cause
No record of either is left, and neither reached the network. The disk is exactly that of a machine which was switched off at the time of the snapshot.

## The fix
The loss is now noticed before anything is signed. Each send log has a witness in memory, sealed with the boot's id, as a validator's log has (`witness.rs`).

| At a start | The treasury |
|---|---|
| The log is as long as its witness says | Signs |
| The log has never had a witness: a first start, or an upgrade | Signs |
| The log is shorter | Halts |
| A witness is there, and its log is gone | Awaits that instance |
| There is no witness, as after a reboot | Halts, and `/health` says why. It signs if `disk_never_goes_back` is set, or if PostgreSQL has run on elsewhere and holds exactly this log |

The halt is logged, so it outlasts a further restore. A log that went back alone notes its gap, and books that later need those entries halt.

Beside the witness is the log's *tail*: a second copy of its last 4 to 8 MiB, and of its runs (`tail.rs`). A start that finds the log shorter copies that back. So if the machine kept running, as when a folder or a volume is restored, the invoices, cancellations and signatures in it are not lost.
The treasury halts all the same. But if the tail had everything, and is under a minute old, [nothing is in doubt](Z113-doubt-with-nothing-lost.md).

**What is left, and why no fix is possible.** After a reboot, or beyond the tail, what both records forgot is gone. The service [says that it may have forgotten](Z103-denying-what-may-be-forgotten.md), but two things can still go back.
A payout that was asked for and cancelled since the snapshot is opened anew if its request is sent again. And an invoice that was cancelled since is open again, once the books have every payment.
The machine is then exactly as if the payout had never been asked for, or the invoice never cancelled. So it must answer both histories alike, or ask something outside itself:
- **Refusing** in that state refuses every new payout for ever. To refuse only during the halt would be worse, since the request would then be paid as soon as it was taken. The halt is there so that the operator can repeat it and cancel it first.
- **Another machine** is the remedy that exists: PostgreSQL elsewhere, or a second instance. What is left is the case in which every machine goes back.
- **The caller** has the only other record, and gives it by repeating its requests during the halt.
- **The network** stores only transfers. One could stand for a cancellation, but it needs the key, funds and a slot. A shop may have no key, a payout is often cancelled for lack of funds, and cancelling must work during a halt, when no slot is safe to sign.
  No transfer can hold an invoice's terms, and validators prune receipts. This was not built.

Nothing is noticed if the machine's memory goes back with its disk, or if it boots from a snapshot that is older than its first witness. Every bit of such a machine is as it once rightly was, so no program on it can tell. Only a record elsewhere closes these, and PostgreSQL on another machine is one.

## What it cost
With SQLite, or PostgreSQL on the same machine, **each reboot stops payouts and refunds until an operator resumes,** unless that setting is made. Invoices and deposits go on. Each entry and each run costs two small writes to memory, and a copy of itself there. A log's tail takes about 8 MiB of memory, which stays until the reboot.

## Tests
In `crates/merchant/tests/service/restores.rs`, `a_cancellation_holds_through_a_snapshot_of_the_whole_machine` was expected to fail, and now passes unchanged. `machines.rs` has the reboot, the slot, the setting, a copied witness, a vanished log, the further restore and the gap. Those failed with their rules taken out.
With the tail, `a_request_that_a_snapshot_forgot_is_still_cancelled` passes unchanged too. `the_tail_brings_back_what_a_disk_lost_while_its_machine_ran` failed without it.
`a_cancellation_holds_through_a_snapshot_of_the_machines_memory_too` and `a_request_that_a_snapshot_forgot_is_still_cancelled_after_a_reboot` are expected to fail.

## The independent attack
It found [Z100](Z100-a-stale-merchant-witness.md) and [Z103](Z103-denying-what-may-be-forgotten.md). The unit and the image were only read: the unit keeps its folder over a restart, and the image's volume lasts as long as its container. A container that is made anew counts as rebooted, unless that volume is named.

A later review of what was left led to the tail. The attack on that used real processes and a real tmpfs, and found [Z114](Z114-a-witness-in-a-full-folder.md) and [Z115](Z115-a-rehearsal-reaches-production.md).
With a full tmpfs the service went on paying, and after a restore it admitted what the tail lacked. With no such folder it halted, and paid once resumed. Four kills around the copying back lost none of 1,500 invoices.
The tail's files have mode 600, and hold what the log does, and no key. The unit and the image were again only read.

Before the tail, the outside check's `merchant-old-machine` failed, and paid nothing twice. No invoice went back, and none got 404. But ten times a cancelled payout was opened anew by its repeated request (`D2/merchant-goes-back`), and the invoices since the snapshot were lost (`D3/invoice-forgotten`).
[With the tail](../runs/the-merchant-service-in-ordinary-use.md#after-the-fixes) both of those held, but `D68/unanswered` broke. That was [Z113](Z113-doubt-with-nothing-lost.md).
With that mended, [the act passed](../runs/checking-every-promise-again.md#on-fcfaaf3-and-c8acadb). It keeps the machine's memory, so it does not reach what is left.
The network's knowledge of used slots is tested by `a_transfer_that_a_snapshot_of_the_whole_machine_forgot_halts_the_treasury`.

An independent model read the argument for what is left, and found it sound under today's protocol. It does not rule out a new message by which validators would keep each log's mark. That would show the loss when memory goes back too, though not what was lost. Nobody has built it.

A model that [checked the proof](../runs/checking-the-proofs.md) found this open for a log in files, since it is our choice that validators keep no mark of the log.

## The proof, for a second reader

The objection was that validators could keep a mark of the log. That would be a record elsewhere, and a service that waits for one before it answers exists: it is the table. An operator who names files has chosen a service that **acknowledges without waiting for another machine.** The claim is about every such service, under any protocol.

**Claim.** No service has all three of these:

1. It acknowledges a cancellation while it can reach no other machine.
2. After a pause of any length, it sends a waiting payout with no operator.
3. It never sends a payout whose cancellation it acknowledged, though its whole machine goes back.

**Proof.** A payout waits for funds, and the machine is imaged, with its memory. Its link is then cut.
In history A the payout is cancelled, which is acknowledged by 1, and the image is put back. In B the machine is only paused for as long. In both, the link then returns and funds arrive.
Nothing left the machine while it was cut off, so every validator, mark and clock outside is the same in both. So is every bit inside. The caller does not speak again. By 2 it sends in B, so it sends in A, which breaks 3.

For a disk alone, read "switched off" for "paused". There the service gives up 2 by default: a reboot halts it ([U40](U40-a-reboot-halts-the-treasury.md)). `disk_never_goes_back` is the operator's word that A never happens, and the second case of this bug is that this word is false.

**What it does not prove.** A mark that is sent when the link is up, with no wait, would catch most real rollbacks. The proof says that it cannot catch all, so no promise could rest on it. Whoever can reach another machine at each write has the table, which does give 3.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for sending a payout that was called `cancelled`.

## What is left

With [call-offs](../decisions/call-offs.md), the service gives up the first premise of that proof: it holds a payout at once, and says `cancelled` only once the ledger has that. `a_cancellation_holds_though_a_trusted_disk_goes_back` was expected to fail, and now passes.
Every record must go back, and then the second or third of these must happen too.

1. **The call-off's receipt is gone, and an operator writes it off.** This is mended since `6b8a55a2`. A call-off is also a payment to the account. If the books have that, they learn from it what was cancelled, and send another.
   If they may lack any payment, every payout needs approval until the write-off's line is closed. We first asked for approval after every write-off, and six tests showed that this stops payouts which nothing can have cancelled.
   Its test is the last in `pruned.rs`. It costs a write-off one more read, and one pass over the payments.
2. **The snapshot has the service's memory, and it signs on a read from before the call-off.** It must be given that read again, by a gateway that kept it, or have had it in hand. Its run then begins at a slot that is taken, but goes on beyond that.
   The call-off queues behind all older payouts, so the same read with the same requests gives no run that reaches further. Requests or approvals that came after the restore could lengthen it. To fill all 4,096 slots that a run can have would close this, for 4,096 transfers at each cancellation. To drop reads when the clock jumps would not, since a resumed machine's clock may be set only later.
   **A run now holds only payouts that were due before its read began** (`books/due.rs`), so nothing can be put in front of a cancelled one. A bound on the run's length was not enough, since a payout that lacks funds counts towards it, and takes no slot.
   That costs a query for the ids of up to 4,096 payouts before each read, and a payout that comes during a read waits for the next. `a_replayed_read_sends_no_payout_that_was_cancelled`, in [`call_offs.rs`](../../crates/merchant/tests/service/call_offs.rs), tests it.
   **What is left:** two payouts of the replayed run were both cancelled, the later one first, and a gateway let only its call-off through. That takes the earlier one's slot, and leaves its own free. The test after that one shows it, and is expected to fail.
   A fresh read after the run is stored would close this, but the run can then no longer be taken back. One before it is stored can be replayed like the first. Call-offs that keep their payouts' order might, and were not built.
3. **Release 0.2.0 cancelled it,** and so sent no call-off.
