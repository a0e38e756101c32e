# Z1011: Ten seconds of fast clocks block every roster until the time that they showed

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** Two operators of four have approved a draft. The validators' shared time source is a day fast for 10 s, and is set right. Nothing reboots, and payments go on. All four then approve, and the roster does not open in 12 turns, nor after restarts.
  `lantern roster status` says "4 of 4 validators are ready ... The next step comes within a checkpoint turn". By the code it lasts for the day. W65 is about fences after a reboot.
- **Promise.** D118, N28 (a true stage, and who is awaited), operating.md ("set the clock and do nothing else").
- **Cause.** `crates/safety/src/roster.rs:107`: ballots only rise, and the last is logged. `RosterPage.is_voting` does not show that.
- **Control.** With right clocks it opens at once.
- **The tester's idea for a fix.** Ballots must rise, so at the least have `status` name those validators, and the time. A backing of the *same* draft in an earlier turn may be safe.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1011_fast_clocks_block_rosters.py) shows it. CI does not play that.
