# H6: After a restore, `/v1/account` and `/v1/events` answer from the old books

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Two instances, with logs in files. The backup is restored while one is down. The treasury is `awaiting_instances`, and `/v1/payments` gives 503.
But `/v1/account` gives 200 with `received: "0"` and `missing: "0"`, where it had said 5000. `/v1/events` gives 200 and `[]`, where it had five.

- **Promise:** R3, D2, D97. exchanges says that "any list" gets `catching_up` then.
- **Cause:** `crates/merchant/src/http/api.rs:403` and `:365` do not go through `when_whole`.
- **Script:** `h6_totals_after_restore.py`. Two runs of two.
- **Control:** `CONTROL=1` restores nothing.
- **Fix:** use `when_whole` in both.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h6_totals_after_restore.py) shows it.
