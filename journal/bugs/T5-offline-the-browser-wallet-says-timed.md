# T5: Offline, the browser wallet says "timed out" of a payment that a till has taken

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Pay with **I have no signal**. The till says Paid. Press Done, still offline
- **Expected.** "Shown to the till"
- **Got.** "timed out. Send it again, or cancel it", of a final payment. That invites paying again in cash

Nobody has tried to fix it yet. The project has no test of it yet.
