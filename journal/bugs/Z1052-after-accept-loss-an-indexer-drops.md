# Z1052: After `--accept-loss`, an indexer drops a confirmed payment in silence, and later reports damage again and again

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Operators accepted the loss of a payment, and its slot was used again. The payee's statement lacked the new payment, and the status said complete. From the next checkpoint on, the indexer found damage, surveyed, and found it again.

## The cause

The intake knows a transfer by its slot alone, so it took the rival for a repeat.

## The fix

Repeats are looked up in the database. A rival is noted there, and from then on every answer says that it is incomplete, and why. Keeping both was rejected: the audit's sums could never agree.

Only the latest 256 repeats wait at a time, so that a restart at full load does not search for 300,000. A rival that is lost in such a crowd shows only at the next audit, as damage.

## What it cost

Searches for repeats, for at most a tenth of the time.

## Tests

`a_rival_of_a_stored_transfer_ends_its_claim…` in `crates/indexer/tests/indexer/candour.rs`.
