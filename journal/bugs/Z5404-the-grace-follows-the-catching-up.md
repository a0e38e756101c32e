# Z5404: The grace begins only after the catching up

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester, while it traced why `scenarios/every-fault.toml` stalled for good.

**How it showed.** A validator that took 9 s to catch up voted after 17.8 s. In 0.2.0 the two waits overlapped.

**The cause.** A claim benches whoever runs in that seat, so it was made only after following `r` voters. That spares a running twin. With no twin it spared nobody.

**The fix.** It claims once `r` voters answer, and their last position from its seat has stood still for a second.

**The cost.** On an idle network a position stands still though its signer runs, so a standby benched that process for all its catching up. We took that for a fair price. A tester showed worse, and the rule is now that of [Z7060](Z7060-a-standby-claims-before-it-has-caught-up.md).

**The test** is `the_grace_runs_while_it_catches_up`, in `sim/tests/traps/graces.rs`. Before the fix it waited 9,556 ms after it had room to catch up.
