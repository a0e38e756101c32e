# KN19: A proof of reserves takes an old checkpoint beside a new challenge

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that read the code.

**How it showed.** A prover could keep the checkpoint of a day when its accounts were full, and put new signatures beside it. `verify` printed the date, and exited with 0.

**The cause.** Nothing ties a challenge to a checkpoint. It cannot, since a challenge is free text that is signed offline.

**The fix.** With a challenge, `verify` exits with 3 if the checkpoint is over 48 hours old by the auditor's clock. `--since` names another day.

**What it cost.** An auditor who checks a proof days later must give `--since`. The Rust SDK only returns the date.

**Its test** is in [`reserves.rs`](../../crates/cli/tests/validator/reserves.rs).
