# T6: Offline, the browser wallet cannot show a signed code again

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Offline, sign for a till, and press Done before it is scanned. Or lose the signal as Pay is pressed
- **Expected.** The same code again, as `signOffline` promises
- **Got.** Only buttons that need a connection. The wallet signs nothing else, so the customer cannot buy

Nobody has tried to fix it yet. The project has no test of it yet.
