# F11: A payout from an HSM cannot be resumed

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A payout of 4,200 rows from a key in an HSM times out. The same command then fails every time: "run the same command ... check the connection ... (the wallet: it needs its signer)". The PIN was given.
Any new payout behind a pending payment fails so too. With an encrypted key, a payout behind an expired link fails every time: "it needs its passphrase". `lantern finish` or `lantern pay` clears it, but no message says so.

**Promise.** D47: a killed payout resumes. N62: an expired link is called off by the next payment. D49: the code `unanswered` is false.

**Cause.** `crates/cli/src/payout.rs:59` reviews while the wallet is locked, and does not use `unlocking` as `pay.rs:73` does.

**Repeats.** 3 of 3 runs. **Control.** The payout resumes with an encrypted key. The expired link is called off with a test key.

**The tester's idea for a fix.** Run the review in `WalletOptions::unlocking`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f11_payout_does_not_unlock.py) shows it.
