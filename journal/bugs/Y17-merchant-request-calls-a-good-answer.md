# Y17: `Merchant.request` calls a good answer "unanswered"

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** `request("GET", "statement.csv")`, and `request("GET", "invoices?q=green tea")`.
- **Expected.** The statement, since `docs/python.md:81` says "any other route". For the second, an answer or a final error.
- **Got.** "The service did not answer … Send the same request again", with `retry=True`. No repeat can work. `metrics` does the same.
- **Cause.** `sdk/python/src/lantern_pay/merchant.py:81` and `:84`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/inputs/y17_python_request_not_json.py) shows it.
