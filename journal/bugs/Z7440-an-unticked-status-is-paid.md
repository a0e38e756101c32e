# Z7440: A payout pays a row whose status is `[ ] Approved` or `Approved?`

> 2027-01-10, `fad04b55`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7086](Z7086-a-crossed-out-status-is-paid.md).

**How it showed.** `[ ] Approved`, `( ) Approved`, `Approved?` and `--approved--` were each paid.

**The cause.** A status was compared as a heading is, without a list of punctuation. That suits finding a column, or a reason to refuse. It does not suit a yes.

**The fix.** Whatever lets a row through is compared by `joined`, which drops only case, spaces, and `_` or `-` between words. Any other sign is not understood, and is refused. The cells under `approved` and `paid` were compared whole already.
Its twin was a heading such as `Pay period?`, which passed for a harmless one though its cells were `yes` and `no`. A question is now not understood.

**The cost** is that `Approved.` and `[x] Approved` are refused too.

**The tests** are `a_status_with_any_sign_but_a_joiner_is_no_yes` and the next, in `table/src/tests/spare_columns.rs`.
