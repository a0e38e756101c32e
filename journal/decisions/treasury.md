# A treasury whose database can forget

> 2027-01-02, `7e256d0`. **Holds.** [An attack on it](../incidents/attacking-the-treasury.md) changed how a payout that may have been paid is
> resolved.

An exchange must send thousands of withdrawals a second from one account, and two signatures for one slot can freeze that
account for good. Refunds were signed by the wallet, whose outbox is a SQLite file beside the key. Two instances would have had
two outboxes, and so two ideas of the next slot. So the slot had to move into the shared database. But a database can go back
in time: a backup is restored, or an asynchronous replica is promoted. It then offers a slot whose signature has already left.

## The options

These were weighed by argument. Only the last was built.

| | Why not, or why |
|---|---|
| Take the slot and store the bytes in one transaction, and no more | Enough for crashes, pauses and two instances. After a rollback it signs a rival at once. |
| Also read a quorum before each run | Finds what was certified, or locked by the quorum. It cannot see a transfer that is in a gateway's queue, or in a paused instance's memory. After a failover, that is exactly where the forgotten run is. |
| Also wait a fixed time after a rollback | A paused process outlasts any time. And nothing in the tables says that there was a rollback. |
| Demand synchronous replication | We cannot check that the replica which is promoted is the one that acknowledged, and it does nothing for backups. |
| A lease, with fencing | Validators check no fencing token, and the lease is in the database that forgets. |
| Make re-signing give the same bytes | The forgotten request may itself be forgotten, and requests come back in another order. |
| **Also keep the last run on each instance's own disk, and wait for every instance whenever PostgreSQL is not the one it was** | Whoever could have sent a signature still has it, and is heard before anyone signs. It needs no clock, and no setting. |

The price is two more syncs for each run, and availability in one case. If an instance is dead *and* the database restarts or
fails over, nothing is signed until that instance returns or an operator retires it. We chose that over guessing.

Three smaller choices follow from the same fear.

- **One run at a time.** The next is signed only when a quorum agrees that the last is decided. So the send log holds one run, the
  funds are exact, and an operator can be told the most that could be outstanding. Pipelining would allow more than 4,096 payouts in a
  read and a round trip, which nobody has asked for.
- **A payout's reference is a hash of its idempotency key.** The history then says which requests were paid, and a request that is
  repeated after a restore finds its transfer. A reference of the caller's choice loses that, so such a payout waits for approval if a
  discovered transfer looks the same.
- **Cancellations are in the send log too.** We first thought only of signatures. But an exchange gives a cancelled withdrawal back to
  its customer, and restored books would then send it: a double payment with no double signature. For the same reason, books that
  are still learning refuse to cancel.

The leader is only an economy. It is whichever running instance has the first name, and nothing breaks if two think so.

## What the fault runs found

`scripts/test-postgres` pauses the leader, resumes it, kills it, restores a dump under both running instances, and then puts a stale
copy of the server in its place. It failed twice, each time by stopping, and neither time by signing twice.

- **It halted for no reason.** The leader's run was in flight during the restore. Its receipts came back to books that had never heard of
  it, and "no send log remembers this" was judged before that very instance had checked in. The books now note the latest forgotten slot,
  and judge only once every instance is present. That also removed a special case from checking in.
- **Webhooks wrote forgotten events back.** The outcome of a delivery was stored as a whole row, which put an event from the future into
  the restored table. Its number was later given out again, and every write that raised an event failed for good. Outcomes are now stored
  only for events that exist. The history's cursor had the same flaw, by reading, and is now compared before it is moved.

An older test of refunds then failed once, on a loaded machine. It spends the till by hand, asks for a refund, and cancels that at once. We had not kept
the answer that it got, and found two ways for it to be wrong. A cancellation was refused in the moment that the books took to learn of the other transfer, and
now waits for them. And an idle read that began before that transfer could sign the refund for its slot, so a payout that wakes the service now gets a new read.

Two bugs were planted by hand: a send log that stores nothing, and no waiting for absent instances. A test in `amnesia.rs` failed on each.

One thing was foreseen, and the run confirmed it. An instance that is paused in a write holds the lock that every write needs. PostgreSQL's
`idle_in_transaction_session_timeout` covers only a pause between statements, so the waiting instance ends the other's session itself, after 3 s.

## Every run

`lantern-lab treasury --validators 4 --wallets 1000` at `0c38fa3`: 2,000 withdrawals a second, built without link-time optimisation. Times are in ms,
from when a withdrawal was due until the exchange heard that it was confirmed. Each row is one run, on eight cores of a busy machine. The last two shared
their cores, with a load average over 100. **In every run, none was lost or paid twice, no slot was signed twice, and the statement equalled the balance.**

| Database | Faults | Withdrawals | p50 | p99 | Slowest |
|---|---|---|---|---|---|
| SQLite | One `kill -9` | 60,000 | 150 | 287 | 458 |
| PostgreSQL | One `kill -9` | 60,000 | 116 | 195 | 384 |
| PostgreSQL, two instances | The leader paused for 8 s, and killed; a backup 19 s old restored; a failover to a copy 5 s old | 80,000 | 1,933 | 19,137 | 21,833 |
| The same, on shared cores | The same | 80,000 | 7,340 | 45,813 | 45,813 |
| The same, with a lying validator | A failover while the leader was paused; later a restore while it was paused again | 60,000 | 14,811 | 34,255 | 34,255 |

After a rollback, a withdrawal that was taken and then forgotten is paid only when the exchange repeats its request. The lab does that at once after a
restore, but only at the end of the run after a failover, of which it is not told. That is in those times. We did not measure its share.

Invoices are as fast as before: 2,000 a second had a p99 of 238 ms, for 701 µs of processor time each. No indexer was running in any of these.

## Signing offline

The obvious `lantern sign TO AMOUNT --sequence N` can freeze a cold account with one typing error. A transfer for more than the
balance is valid, holds its slot until the money comes, and the wallet rightly refuses to sign another. So the offline machine takes
a draft with a quorum read's proof in it, and checks the slot and the funds against the genesis.

## Following the history

We could have asked an indexer only when a sum was missing. But a shop that is paid without a pause never shows a missing sum
([why](merchant-missing-payments.md)), and nothing says how far back to look, since a payer can hold a certificate back. So the service follows
one indexer all the time, from a stored cursor, and verifies each payment twice.
