# Z4720: One liar that answers at once keeps the proofs of reads long

> 2027-01-10, `9d38412a`. Rank 3. **Open.**

**Found by** a test that failed once [compact proofs](../decisions/compact-reads.md) needed a quorum. It was then changed to check only the balances.

**How it shows.** Among seven validators, a busy shop's proof had 440 to 467 bytes, where a proposal gives at most 386. The balance is right.

**Cause.** The liar is among the first quorum, so nothing is worth proposing.

**Test.** `a_proposal_shortens_proofs_beside_a_liar_that_answers_at_once`, in `sim/tests/traps/compact_reads.rs`, is expected to fail.
