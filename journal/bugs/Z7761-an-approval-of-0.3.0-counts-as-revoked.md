# Z7761: An approval that is given after going back to 0.3.0 is dropped at the next upgrade

> 2027-01-10, `8526e44a`. Rank 3. **Open.**

**Found by** a model, as a tester of the fixes. It came with [Z7089](Z7089-a-store-put-back-in-place-keeps-an-approval.md)'s fix.

**How it shows,** in 2 runs of 2. Approve one roster with 0.4.0, go back to 0.3.0, approve another, and upgrade. The approval is dropped, and the log falsely says that the store has gone back. `roster status` shows the seat as awaited, so its operator approves again.

**Cause.** The note beside the witness still names the first roster.

No fix has been tried, and no test in CI shows it.
