# H3: After a restore, an underpaid invoice's events say that nothing came

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

An invoice gets 400 of 1000, and expires. The database alone is restored, as the guide says. The events are then `invoice.expired` with
`received: "0"` and no `exception`, and after it `invoice.partial` with `status: "expired"`. By the guide's table the first means "Nothing came", and the second "wait".
If the first webhooks had not been taken, the shop is never told to refund. If they had, it is now told a false sum.

- **Promise:** N95, D96, R3.
- **Cause:** `crates/merchant/src/books/recall.rs:338` expires each invoice and raises its event (line 504), before line 341 brings its payments back.
- **Script:** `h3_restore_events.py`. Three runs of three.
- **Control:** `CONTROL=1` only restarts the service.
- **Fix:** count the payments that were recorded before `expired_at` first, and then expire the invoice.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h3_restore_events.py) shows it.
