# Voting again for what has settled

> 2027-01-01, `7472f8a`. **Holds.** The table is `crates/validator-rules/src/replica/history.rs`.

## The problem
A run may start with transfers that are already settled: a wallet resent one, or a gateway repeats a hot sender's last
run. The running hash vouches for them too, so a validator may accept them only if they are the very ones that settled.
But an account is 64 bytes and remembers no ids.

## Options
Compared on paper.
1. **Always refuse.** Safe, but every overlap costs a hot sender another round trip.
2. **Have the sender sign a hash chain**, as Linera does. Then no running hash is needed. It adds 32 bytes to each of 40
   million accounts (1.3 GB), and a restored wallet cannot sign until it has fetched its last id.
3. **Remember the last 11 million slots**, with a 64-bit fingerprint keyed by a secret. 25 bytes each. The same table
   finds the receipt for a slot. An unkeyed hash would need 256 bits, since the sender chooses both transfers.

We took the third.

## The trap in it
A validator that locked T1, and then settled a certificate for T2, would vote for T2 if it were sent again. No second
certificate can come of that. But the validator would have signed two transfers for one slot, which P3 says it never does,
and which anyone could show as proof that it lies. So a slot whose lock was beaten gets no fingerprint. After a restart
the beaten lock may be in a pruned part of the log, so nothing replayed gets one either. The gateway is then told
"settled", and fetches the receipt.
