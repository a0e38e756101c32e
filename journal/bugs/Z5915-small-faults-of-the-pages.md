# Z5915: The explorer counts a shop's payments to itself in its totals, and the dashboard has four smaller faults

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the pages in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| The explorer counted the service's payments to itself as received and sent | It left out only those of a wallet's forms | No payment to oneself is in either total |
| Enter on "Show more" lost the focus | The button was disabled meanwhile | It only says that it is. If it goes, the first new row takes the focus |
| Reversed dates still offered that button | Every failure did | A final refusal does not |
| A link that was opened while logged out led to the overview | The login forgot it | It is carried along, if it is a page of the dashboard |
| Kept money had the badge "Expired, late" | The badge did not ask. "Unmatched" had been mended | It says "Expired, kept" |
| Every statement was saved as `statement.csv` | It had no name | It is named by its days |

None costs anything. **Tests,** in Chromium, which failed without the fixes: two in [`explorer.test.ts`](../../sdk/typescript/test/explorer.test.ts), and three in [`finding.test.js`](../../crates/demo/tests/finding.test.js).
