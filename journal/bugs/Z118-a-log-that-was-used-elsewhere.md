# Z118: A service that moved, and comes back to its old machine without its data, denies what it did on the new one

> 2027-01-02, `f38c1b5`. **Fixed,** but for the limit that a second reader accepted. See [the last section](#the-cure).

## How it showed
A service is moved to another machine, makes an invoice there, and cancels a payout. It comes back to the first machine, which has not rebooted, with a send log and a database from before the move.
The invoice got 404, and not `may_be_forgotten`. The payout was shown as pending.

## The cause
The first machine's witness and tail end where it last ran. A log that was left as it was is whole. An older one is brought back to just that point by the tail, so the treasury halts, but [Z113](Z113-doubt-with-nothing-lost.md) noted no loss.
That halt is for the restore. It comes just the same if the service never moved.

## The fix
Three things can tell of the time elsewhere, and each is now used.

| Evidence | What the service does |
|---|---|
| The account has sent a transfer that no log remembers | It halts, and notes a possible loss ([Z165](Z165-a-forgotten-transfer-is-no-loss.md)). |
| A payment names an invoice that the books lack | That one id gets `may_be_forgotten` (`answers.rs`). Anyone can make such a payment, so it halts nothing. |
| The log was restored, and its tail was last written over a minute ago, so there was time for a move | It notes a possible loss (`tail.rs`). |

With a possible loss, unknown ids get `may_be_forgotten`, and older payouts `catching_up`, until the operator resumes.

**What is left** needs the other machine to have sent no transfer, or only ones that the first has yet to read of:
1. The log is started just as it was left. Nothing halts, and a payout that was cancelled elsewhere is sent.
2. The log is restored, and the move, the work and the restore all fit in a minute, by the first machine's clock. It halts, but denies the invoice. Dropping that minute would bring back Z113 for the quickest restores too.

**No fix is possible for the first.** Take two histories. In one the service is stopped for an hour. In the other its files are copied in that hour, and the copy makes an invoice that nobody pays, and cancels a payout.
The service can read its disk, its memory, its clock, its database and the network. The copy writes to none of those: making an invoice and cancelling a payout send nothing. So it must act alike in both.
To doubt in both is to halt after every restart, and the guide promises that a restart needs nobody. [Z50](Z50-snapshot-of-the-whole-machine.md) says why the copy cannot leave a mark on the network.

The operator can close it: after a move, reboot the old machine or empty its witnesses' folder. Or keep the database as it is, since books that hold more than the log show the loss.

## What it cost
A restore of the send log that the tail mends now leaves older payouts unanswered until the resumption, as a reboot does, unless the service logged something in the minute before. A service without the key has no halt, so it gains only the second row.
An unknown id costs up to five more small queries.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_tail_does_not_vouch_for_the_time_since` and `an_invoice_that_a_payment_names_is_not_denied` failed without their rules, on both databases.
`a_log_that_was_left_behind_denies_nothing` is expected to fail. It first checks that the log, the witness, the tail and the ledger are just as they were left. `what_was_done_on_another_machine_is_not_denied` is the second case, and is expected to fail too.

With real processes on SQLite, and a second tmpfs for the other machine's memory, `bbf38ff` gave 404 after 61 s elsewhere. The fix gave `may_be_forgotten`, and `catching_up` for the payout. After a few seconds elsewhere it still gave 404.

## The independent attack
An independent model ran real processes of `d85ef45` on both databases, each upgraded in place from `8fbde3f`. The log and the database were put back after 65 quiet seconds, and again with the tail dated an hour ahead, as after a step of the clock.
Each time it halted, kept every record, and doubted only unknown ids and the waiting payout. Resuming ended that, and a further restore of the database did not bring it back. A restore at once doubted nothing.

A stranger's payment made that one id `may_be_forgotten`, for good, and held up no payout. With 300,000 unmatched payments, an unknown id still used an index and took under 15 ms.
The first row had a twin, [Z171](Z171-a-write-off-is-no-loss.md).

Another reviewing model found the argument for the first case sound, and tried the second with the minute dropped. Of 77 tests of machines and restores, on SQLite, two changed. The second case no longer denied its invoice.
But in Z113's test a service that had lost nothing gave 503 for a waiting payout. So that case is a choice between the two bugs, and is not impossible to close. The minute was kept.

## What is open
With the log in files, `a_cancellation_on_another_machine_holds_on_the_first` is expected to fail. A moved log halts, and resuming now sends an opening or fillers, which the first machine sees. So this takes a copy that was never resumed.

A model that [checked the proof](../runs/checking-the-proofs.md) found this open for a log in files, since it is our choice that validators keep no mark of the log.

## The proof, for a second reader

[Z50's proof](Z50-snapshot-of-the-whole-machine.md#the-proof-for-a-second-reader) answers the objection about marks. The service is stopped on machine X. In history A its files are copied to Y, which is cut off from everything, acknowledges a cancellation, and is switched off. In B nothing happens for as long.
X and all that it can reach are the same in both. A restart needs nobody, so X sends the payout in B, and so in A.

Unlike there, Y can tell that it holds a copy, so it could refuse to cancel until it has left a sign on the network. But a restored backup looks the same to Y, and its operator must cancel what was given back *before* anything is signed. A sign that is no transfer would be a record elsewhere, which is the table.

**The second case is not a limit.** A move, work and a restore of the log within one minute deny an invoice. That minute is our choice between this and [Z113](Z113-doubt-with-nothing-lost.md), and it stays a known issue.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for sending a payout that was called `cancelled`.

## The cure

The first machine now learns of a cancellation from its [call-off](../decisions/call-offs.md), and `a_cancellation_on_another_machine_holds_on_the_first` passes.

**The minute is gone.** Any log that its tail has mended is a possible loss, so an unknown id gets `may_be_forgotten` until the operator resumes. That no longer brings back [Z113](Z113-doubt-with-nothing-lost.md): a payout that another machine paid or cancelled is on the ledger, so those that wait are answered.
The price is that resuming after such a restore opens a lane. `a_tail_does_not_vouch_for_the_time_since` no longer ages its tail.

A log that is started just as it was left still denies an invoice that was made elsewhere, and so does a service with no key, which has no halt to end a doubt.
