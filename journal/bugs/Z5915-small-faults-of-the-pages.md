# Z5915: The explorer counts a shop's payments to itself in its totals, and the dashboard has four smaller faults

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester of the pages in Chromium.

- The explorer counts the service's payments to itself as received and sent, so its total differs from the dashboard's.
- Enter on "Show more" loses the focus. Reversed dates still offer that button.
- A link to a record, opened while logged out, lands on the overview after login.
- Kept money still has its "Unmatched" or "Expired, late" badge.
- Every statement is saved as `statement.csv`.

No fix has been tried, and no test shows it.
