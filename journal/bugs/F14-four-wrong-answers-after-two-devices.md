# F14: Four wrong answers after two devices split the votes

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.**

1. `lantern payout` with an encrypted key never thaws the account. It fails with `contested` each time, though its passphrase was given.
2. `lantern finish` exits with 0 while the wallet's payment is held and unpaid. It does print `held`. A pending payment's message names this command, so `lantern finish && ship` ships.
3. `payout --stake-up-to 0.03` stakes 0.03 again in the new lane, so 0.06 is gone for good.
4. Python's `Balance.next_sequence` stays at the closed lane's, however much is paid since. The command and TypeScript give the open lane's.

**Promise.** 1: N59. 2: D49 and D110. 3: D56. 4: D109 and N92.

**Cause.** 1: as F11. 2: `crates/cli/src/finish.rs:107-109` does not look at `held`. 3: `crates/cli/src/stake.rs:139` takes from the ceiling only what counts towards this lane (`crates/client/src/stake.rs:43`).
4: `crates/python/src/client.rs:114` makes the read that knows no lanes.

**Repeats.** 3 of 3 runs. **Control.** `lantern pay` thaws with the same key. A repeat of the held payment exits with 75. Before the split, two payouts stake 0.03 in all.

**The tester's idea for a fix.** 1: as F11. 2: exit with 75. 3: count every lane's stake against the ceiling. 4: use `read_lane`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f14_after_a_split.py) shows it.
