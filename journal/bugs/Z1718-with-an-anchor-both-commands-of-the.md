# Z1718: With an anchor, both commands of the guide's way out of Z1672 are refused

> 2027-01-09, `d4ce3c25`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

Beside a dark peer, an anchored validator gives way to a standby on a second primary, which never votes. The operator does as `/ready` and anchors.md say.
`recover --accept-loss` says "not in the middle of a recovery", and `trust --despite-loss` says "just start". Started, it stays `recovering`, and nothing is paid in 45 s. The first error does hint at the detour that works.

- **Promise:** B7, N11, and anchors.md: "Two processes that share no anchor".
- **Older build:** it has no such way out (not run). **Control:** start it for 12 s and stop it, before the commands. With no anchor they work at once.
- **Cause:** d2c65d03's `Record::Suspect` in `yield_to_rival` leaves the log untrusted, and not recovering, until the next load.
- **The tester's idea for a fix:** let `--accept-loss` take a log that ends in a recovery and `Suspect`, or add the step to the guide.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1718_anchored_way_out_is_refused.py) shows it.
