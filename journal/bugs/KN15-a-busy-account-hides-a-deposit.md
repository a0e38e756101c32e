# KN15: A lying indexer hides a keyring's deposit while that account is busy

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that listed what the guides admit.

**How it showed.** Later deposits made up the sum before the audit compared it, so `missing` stayed empty.

**Cause.** A read was compared with an inbox that had moved on.

**Fix.** The audit notes each account whose read is ahead of the inbox as it was before that read. For those, validators are asked which later deposits a new read counted, as a shop does. What is still lacking after 6 s is sought in each indexer's whole list, and then reported. An older read would not do: equal deposits make any sum meet.

**Cost.** Up to 32 reads of single accounts, and as many questions about them, each 2 s. An account whose reads are undecided is not checked.

**Test.** `a_deposit_that_is_hidden_from_a_busy_account_is_reported`, in `cli/tests/keyring.rs`.
