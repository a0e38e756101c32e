# F28: An HSM signs a row that was changed in the outbox

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A pending row of 7.00 is changed to 900.00, with no PIN. The next payment, of 1.00 to somebody else, has the HSM sign it. It exits with 0, and says nothing. `docs/keys.md` admits this.

**Promise.** B12. N75 covers only keys under a passphrase.

**Cause.** `crates/client/src/wallet/key.rs:177` checks blank rows only for a key at hand.

**Repeats.** 3 of 3 runs. **Control.** A key under a passphrase refuses the same row.

**The tester's idea for a fix.** Seal each blank row with a secret that needs the PIN. At least, show each earlier row before the signer is asked.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f28_hsm_signs_a_planted_row.py) shows it.
