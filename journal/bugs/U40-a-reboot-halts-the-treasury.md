# U40: With its log in files, a reboot halts the treasury

> 2027-01-09, `619b9194`. Rank 3. **Open.**

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** Payouts wait until an operator resumes, or one instance waits for the other. With a table, every request gets 503 while that is out of reach.

**Why no fix is possible.** A machine that boots from a snapshot reads just what it would after a plain reboot. To sign in the second case is to sign in the first, and so to send a payout that was cancelled ([Z50](Z50-snapshot-of-the-whole-machine.md)).
Likewise, a log that cannot be read, in a table or at another instance, may hold a cancellation that the books have lost.

**Test.** `a_service_with_its_log_in_files_signs_after_a_reboot`, in [`machines.rs`](../../crates/merchant/tests/service/machines.rs), is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since a mark of the log that validators kept would tell a reboot from a snapshot, though the wait for a log that is out of reach is sound.

## After call-offs

A snapshot no longer sends a payout that was called `cancelled` ([call-offs](../decisions/call-offs.md)). The halt was kept, since three other things that the service acknowledges are still only on that disk:

- **A halt.** An operator halts because an API key is stolen, and the machine boots from a snapshot. To sign then sends the thief's pending payouts. A halt cannot wait for a mark on the ledger, since it must work when nothing may be signed.
- **A run that only a gateway holds.** To make it worthless takes a new lane, and so a reserve and one of a bounded number of lanes, at every reboot.
- **An invoice.** Only the resumption ends `may_be_forgotten`. With no operator, that would have to last for ever after any reboot.

The first is Z50's proof, with "halt" for "cancellation". The table needs no operator.

[A second reader](../runs/attacking-the-new-rules.md#the-proofs), which is a model, refused this as a limit.

## A seal on the ledger

This was designed, and not built. A clean stop would note the account's next slot, and the next start would take that slot before it acknowledged anything. A disk whose noted slot is still free is then the latest, and needs no operator.
But a start could then open no invoice, and take no halt, until a quorum had answered. That trades a stall of payouts after a reboot for a stall of sales after any restart in an outage. It also does nothing for a power cut, or for `lantern merchant halt` on a stopped service, which a snapshot would lose.
