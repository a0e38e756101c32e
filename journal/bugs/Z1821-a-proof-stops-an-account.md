# Z1821: after a `cancel`, one lying gateway stopped an account

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** The first gateway kept a payment and its call-off, and answered each with the pair as proof of a contest. The honest gateway was never asked.

**Cause.** The Rust client stopped at a proof. That is right at first: an honest gateway has passed on the rival, and a copy elsewhere would split the votes.

**Fix.** A wallet that has sent a transfer to end a contest, and has waited in vain, takes the proof for a refusal, and asks the next gateway. TypeScript already did, by reading.

**Cost.** Such a liar still costs a `cancel` about 4 s.

**Test.** `a_gateway_that_proves_a_contest_and_passes_on_neither_rival_stops_no_account`, in `crates/client/tests/sdk/cancelling.rs`.
