# Z1013: A damaged file of `evidence` keeps a gateway from starting

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** `evidence/validator-1.json` holds zeros. The gateway exits with "expected value at line 1 column 1".
- **Promise.** R6; gateway.md ("keeps nothing that matters").
- **Cause.** `crates/gateway/src/evidence.rs`, `keep`. **The tester's idea for a fix.** Warn, set the file aside, and go on.
- **Control.** No such file.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1013_damaged_evidence_stops_a_gateway.py) shows it.
