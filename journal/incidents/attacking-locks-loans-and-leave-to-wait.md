# Attacking the locks' table, lent shards and leave to wait

> 2027-01-08, `e20240ab`. **Partly holds.**

A model that had written none of these changes read them, and ran scripts against the rules and the SDKs. It ran no real validator, no load and no sweep of seeds. It found no way to lose money.

## What broke

| Attack | What happened | Now |
|---|---|---|
| Pay a list of accounts during the check of a gap, or slow its read | A payment on its way was called `missing` | [Fixed](../bugs/Z800-a-payment-on-its-way-was-missing.md) |
| Fill a quarter of a batch with unfunded transfers | 33 validators had leave to wait, and no vouch was sent | [Open](../bugs/Z801-a-wait-for-no-vouch.md) |
| Vote promptly on small batches alone | The liar took the starved validator's place | [Open](../bugs/Z802-liars-take-the-slowest-places.md) |

## Locks that a report could miss

A lock refers into a batch only if that fits among the pins, and a pin leaves only after its locks are copied. Both ways to make a copy list it. So we found no lock that is in neither place.
We broke each of the four steps. Existing traps caught three, which are now planted bugs. The 36 traps that we ran missed the fourth, which drops a pin without copying: it takes 262,144 pinned transfers.

## What held, by reading alone

- **The table.** Removal undoes just the counts that insertion made, a resize recounts, and a search ends after one lap. Replay locks by the same path as a vote, and relogging goes over the table itself.
- **Fences and barriers.** A batch is copied out once, however many fences come. Each report still goes over every copied lock. A peer has one barrier waiting for each read.
- **Loans.** A replaced build keeps its pages, and the ledger takes a copy. Closed rows are copied at the loan. Higher lanes load after every lane 0, in any order. Rows that two threads load out of order are sorted when read.
- **Undoing.** What settled from a listed entry lies below its lane's frontier, unless the cut parks that lane. So old and new builds undo the same transfers. We did not run the two together.
- **Vouches.** Leave to wait only delays a batch. It is then checked by its signatures, or by `f + 1` votes on its own header. A fence that overtakes it can only have it refused, and a read that does misses no vote.
- **Downloads.** The wait ends a fixed number of turns after the validator's own checkpoint.
- **Resent certificates.** A new link gets at most 64, and only those with its validator's vote.
- **`ManyProof`.** Each root is rebuilt from the reader's own nonce and accounts, and signers must differ. Counters that nobody signed count for nothing. The SDKs ignore a gateway's own `missing`.

## Not settled

- **Why reads were slower in overload** [with the plan](../decisions/vouching-by-plan.md). A batch that is put off is in no queue, so it blocks no read directly. But a read waits for locks, which now last through the checkers' queue and then the waiters'. That is a guess.
- A holder counts a lock as tried once its roomiest collector gets it. If that is a prompt liar, the lock may back off although no honest collector saw it. We wrote no script for this.
