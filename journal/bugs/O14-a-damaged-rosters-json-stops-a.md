# O14: A damaged `rosters.json` stops a validator, and `roster fetch` cannot mend it

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** This is on a network that 8cf3c353 founded. The file is only a copy of what the validator has in its log. If it is cut short, the validator exits with 1.
`roster fetch` fails on the same file. Deleting it works, and no message says so. Every command and service loads the folder in the same way.

**Promise.** R6 (a node carries on without what it can rebuild).

**Cause.** crates/net/src/folder.rs:163-165, and crates/cli/src/roster.rs:259-260.

**Repeated** 4 of 4.

Control: with the file deleted, it votes.

**The tester's idea for a fix.** Warn, and go on without it. Let `fetch` replace it.

Nobody has tried to fix it yet. The project has no test of it yet.
