# U5: Two copies of a merchant service can sign for one slot

> 2027-01-09, `619b9194`. Rank 1. **A limit,** for clones of running machines. A promotion is [mended](#a-promotion).

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** A copy runs with its own books, and its log in files. Or both the books and the table have two primaries. Each side signs another payout for one slot, which can hold that money for good.

**Why no fix is possible.** Two exact copies share only the network. Until one sends a transfer, each sees just what it would see if it ran alone, where it must sign. So if both get a request at once, both sign.
To agree first which one may is consensus between two, which a network of transfers cannot give.

**What there is.** One table is that agreement, and `init` asks for one. A copy that can tell that it is one halts. A service that has just started signs only one unit first, and caps what is in flight.

**What was weighed.** Refusing a second instance that has no table would not help, since a copy with its own books sees no other instance. Refusing every key that has no table would stop the refunds of each shop with one machine.

**Test.** `a_copy_with_its_log_in_files_signs_no_rival`, in [`machines.rs`](../../crates/merchant/tests/service/machines.rs), is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since two copies need no consensus to keep each other out: each could draw a number and claim the account at a quorum, and sign only if it saw no other claim.

## The proof, for a second reader

The objection is right: copies that each *start* could keep each other out by claims. So the bug is narrowed to its cases.

| The copy | What happens | What it is |
|---|---|---|
| Starts from a copy of the files, or from an image of the disk | It halts, and signs nothing until an operator resumes it. That opens a lane, or sends fillers, and the other halts when it sees those | No bug, unless the operator resumes it while the other runs |
| The same image, with `disk_never_goes_back` | It signs | The operator's word was false. The expected failure plays this |
| Has the key, and books of its own | It signs | [One key in two places](W27-two-devices-split-the-votes.md). Claims could narrow it, so this is not proved |
| Shares a table that has two primaries | It signs | The table is trusted, as [an anchor](W30a-two-primaries.md) is |
| Is a clone of the running machine, with its memory | It signs | Proved below |

**Claim.** With one round of votes for each payment, and no record elsewhere, two clones of a running service can sign rivals.

**Proof.** Let the service have finished all that it does before a payout is asked for, such as claiming the account under a number that it drew. Clone it. Both now hold that claim.
Ask one for payout P and the other for Q, and delay all that each sends until both have signed. Whatever either reads meanwhile is what it would read alone, where it must pay. Its next slot is the same in both, so P and Q are rivals.
To avoid that, each must have a quorum *record* something new after the request, and wait for the answer, before it signs. That is a second round of votes for each run of payouts. With one server in place of the quorum, it is the table.

## What is left

With a table, every copy, image or clone of a service shares it. Two cases remain.

**The table has two primaries.** That is the clone above, whose proof a second reader took, with the table counted as part of the machine. Let a service with two instances finish all that it does before a payout is asked for, claims included. Then cut it in two, each side with one instance and a writable copy of the table and the books.
Each side sees just what it would if the other had died and its own copy had been rightly promoted, where it must pay. Ask each to pay the whole balance to another account, and delay what they send until both have signed.
A side could claim the account anew whenever it sees a promotion. But a copy that is made with its memory, as in the proof above, shows none.

**Two services have one key, and a table each.** They are two wallets with one key, which is [W27](W27-two-devices-split-the-votes.md), and are listed there.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for two primaries that come of a promotion.

## A promotion

The log now notes its server's timeline, and no other entry goes in on a timeline that it has not noted: the statement that appends checks that itself (`books/timelines.rs`). The entry that notes a new one halts signing.
So the promoted side signs nothing new until an operator resumes, while the old primary's side goes on. Two replicas that are both promoted both halt.

**What it cost.** An operator after each failover of the table. Sales go on. A server that has no `pg_current_wal_lsn` cannot hold the table, as it cannot hold an anchor.
A copy of the server's files that starts with no promotion keeps its timeline, and counts as a clone.

**Test.** `signing_halts_once_when_the_tables_replica_is_promoted`, in [`table.rs`](../../crates/merchant/tests/service/table.rs). A function stands for the new timeline, since the server is shared.

With real processes, a replica of PostgreSQL 15 was promoted while its primary ran, and the service was pointed at it. It halted, held a new payout, opened an invoice, and paid once resumed. No instance was left on the old side.
