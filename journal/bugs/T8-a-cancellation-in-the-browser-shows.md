# T8: A cancellation in the browser shows nothing for seconds, and then an ordinary "Paid"

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Cancel a payment while validators are paused, and resume them
- **Expected.** "Cancelling" at once, and then "too late to cancel"
- **Got.** **Keep trying** stays for 7 s. Then an ordinary "Paid"

Nobody has tried to fix it yet. The project has no test of it yet.
