# Statements that do not change

> 2027-01-09, `806db036`. **Holds.**

## The problem

A shop's statement was dated by receipts. A payment that was backdated, certified twice or learnt late then changed a day that an accountant had closed ([U20](../bugs/U20-a-payment-has-no-one-date.md)).
`dated=recorded` was said never to change, but its balances did. The opening balance was one undated sum, which falls when a feed shows an old payment and rises when a search is given up. We found that by reading, while mending [Z2122](../bugs/Z2122-a-statement-opens-below-zero.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Hold each period back for a minute | It stops backdating, but not a second receipt or a payment that is found later |
| Keep receipts' dates, and post a latecomer to the first open day | Best for users, since no default changes. It needs a third date in every payment and in the send log, and so a migration with every instance stopped |
| Default to `recorded` only when a period is named | Two downloads of "everything" would still differ about a past day |
| Refuse balances from before the opening last changed | One search that is given up would refuse every earlier month |
| **Default to `recorded`, and date each change of the opening** | The changes are marks, so a restore brings them back, and no table changes |

## The cost

- It is a silent change for an importer that names no `dated`. A payment that was made before its last cut-off and recorded after comes twice, under one id. The changelog has the step.
- A payment that is learnt after an outage is in a later day than its receipt's.
- An account whose old payments a feed shows has lines of the new type `adjustment`. That is dated by the latest payment that names nothing, so a period which ends among the payments of one round can close too high. The next has the correction.
- While some of the opening balance is not shown, a period waits for a read that began after it, as under `made`.
