# Y24: The list of events refuses `newest`, against the guide

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** `GET /v1/events?newest=true&limit=1`
- **Expected.** The newest event: `docs/merchants.md:247` says that lists take both
- **Got.** 400, "unknown field `newest`"
- **Cause.** `crates/merchant/src/http/api.rs:294`

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/inputs/y24_events_list_options.py) shows it.
