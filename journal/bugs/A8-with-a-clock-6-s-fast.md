# A8: With a clock 6 s fast, a validator votes until it is restarted beside a dark peer, and then never

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** One of four is down. Another's clock is 6 s fast, and payments are confirmed with its vote. It is killed and started. It stays `joining`, logs no reason, and payments stop.
- **Promise.** operating.md, "The clock is wrong": one that is ahead goes on voting, and a rebooted one waits only until it is less than a minute ahead. N15, R1.
  D29 allows a wrong clock to cost liveness, so this is the least of the stalls.
- **Cause.** `crates/validator-rules/src/replica/clocks.rs:62`. With only `2f` peers in reach, their time counts only within 2Δ of its own. `crates/validator-rules/src/rejoin.rs:409` joins only once it counts.
- **Repeats.** 3 of 3.
- **Control.** With a right clock, the next payment is confirmed within a second.
- **The tester's idea for a fix.** Say so in `/ready` and the log, and correct the guide. Or keep the last floor in the witness, for a restart in the same boot.
It needs libfaketime.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/a8-restart-on-a-fast-clock.py) shows it.
