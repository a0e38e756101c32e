# H8: A paid payout for stake, if repeated after a thaw, gets 400 `invalid`

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

A payout to `stake_address` is confirmed. A lane opens. The same request, with the same key, gets "This cannot be paid … nothing was signed". It was paid. This is minor: only the service's own stake is affected.

- **Promise:** D1 (`invalid` for a good request). exchanges: "send the same request again, to any instance and however much later".
- **Cause:** `crates/merchant/src/vetting.rs:52` checks the terms of a repeat too, and line 158 takes only the present lane's stake address.
- **Script:** `h8_stake_repeat.py`. Two runs of two.
- **Control:** `CONTROL=1` opens no lane.
- **Fix:** answer a known id from the books before any check.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h8_stake_repeat.py) shows it. CI does not play that.
