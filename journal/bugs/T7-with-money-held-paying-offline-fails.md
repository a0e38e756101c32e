# T7: With money held, paying offline fails for ever, with a false reason

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** With money held by a split vote, pay offline
- **Expected.** A code, or the consent that the online screen asks for
- **Got.** "lacks some of the account's past payments… Try again in a moment", for ever. That reason is false, online too

Nobody has tried to fix it yet. The project has no test of it yet.
