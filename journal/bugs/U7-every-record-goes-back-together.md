# U7: A merchant service notices nothing if all its records go back together

> 2027-01-09, `619b9194`. Rank 1. **Fixed** for payouts, by [call-offs](../decisions/call-offs.md), but for [what is left of Z50](Z50-snapshot-of-the-whole-machine.md#what-is-left). For invoices it is a limit.

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** The table, the books and every instance's disk go back to one moment, as when they share a host. A payout that was cancelled since is pending again.

**Why no fix is possible.** A cancellation sends nothing to the network. So all that the service can read is just as if it had been switched off at that moment, after which it must send the payout.

**A second case** could be closed. With two instances whose logs are in files, PostgreSQL's memory is snapshotted and reverted within 4 s, while the instance that wrote is stopped. The other then does not wait for it.
Refusing a second instance with no table ends that. It was not done: it stops every such service at the upgrade, and most fault tests of restores would have to be replaced. This case has no test.

**Test.** `a_cancellation_holds_though_the_table_the_books_and_the_disk_all_go_back`, in [`table.rs`](../../crates/merchant/tests/service/table.rs), showed the payout pending again before call-offs.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since it is our choice that a cancellation leaves no mark with validators, and the second case has no proof.

## The proof, for a second reader

It is [Z50's](Z50-snapshot-of-the-whole-machine.md#the-proof-for-a-second-reader), with *the machine* read as the service, its books and its table together. Its first premise is then that a cancellation is acknowledged while no validator can be reached.

That premise is needed. A payout waits because of an outage, and its customer cancels it. If the answer had to wait for a quorum, it would come only when the payout could go too.
A mark at validators that is sent later, with no wait, would catch most real rollbacks. It cannot catch all, so no promise could rest on it.

The second case has two instances with logs in files, and the memory of the books' server goes back. That is the same claim, for the machines that such a service waits for.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for sending a payout that was called `cancelled`.
