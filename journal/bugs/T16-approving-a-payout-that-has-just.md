# T16: Approving a payout that has just been cancelled gives no message

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Approve a payout that a colleague has just cancelled
- **Expected.** A message that the approval failed
- **Got.** Only the Cancelled page, which names neither who nor when

Nobody has tried to fix it yet. The project has no test of it yet.
