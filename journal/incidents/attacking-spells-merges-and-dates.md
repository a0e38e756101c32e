# Attacking spells, merges and dated ids

> 2027-01-08, `ce679565`. **Partly holds.**

A model that wrote none of these rules attacked them. Its verdicts are model-labelled. Only the four bugs were run. **All else is by reading,** and no new trap was set in the simulator.

| Rule | Verdict |
|---|---|
| Dated ids (Z360) | [Z490](../bugs/Z490-an-id-that-is-dated-ahead.md) ended the rule. [Z491](../bugs/Z491-a-stamp-hid-a-date.md) and [Z493](../bugs/Z493-a-row-voided-between-runs.md) are fixed. |
| Write-offs (Z341) | [Z492](../bugs/Z492-a-write-off-hides-who-was-paid.md) is fixed. |
| Spells (Z301) | They hold. Each load draws a new one, and only a doubter that kept its fence carries one over. A liar spoils only its own span. A validator that recovers does get a new spell at each checkpoint that it loads, which costs a doubter more polls. |
| The two heaviest payments (Z321) | They hold. A lock that has dropped anything has two rivals, and so refuses every vote. No merge lowers the second heaviest, which bounds all that was dropped. A receipt settles whatever the lock holds, and reads are flagged. |
| Roll calls (Z302) | No second vote was found, beyond Z400 to Z402. |
| The feed's vouches (K11) | An equivocator's hidden certificate breaks the premise that an answer covers all that is certified. But a payment is lost for good only once a checkpoint holds it, and every later read does cover that. So no gap is hidden. |
| Invoice ids of 74 random bits | They are fit for links: at a billion guesses a second, one of a known millisecond takes 300,000 years. But `8cf3c353` called them random, so the changelog warns programs that use a prefix. |

## Leads that were not run

- **A lock from `f2658f26`** kept its first and its heaviest rival, and is now read as if it had the two heaviest. If it had dropped one between, and the heaviest is unfunded, the reach is too short. No released network can thaw, so only one that was founded by a build between releases can have such a lock.
- **A contested opening** that one honest validator has settled can be shown by one read, beside liars, and left out of a later one. If that lasts for over a minute, a device can sign a newly dated id in the closed lane. Dates are now gone.
- **Closed lanes are read side by side.** If a secret opening settles between two of those reads, the wallet can see the lower lane cut and the new one absent, and so too little held. It was run later: [Z561](../bugs/Z561-an-opening-between-two-reads.md).
- **Two processes on one folder:** one can make a held row void between the other's review and its signing, as in Z493. It was run later: [Z560](../bugs/Z560-a-row-voided-by-another-process.md).
- **A standby that died** after only a few peers had logged its fence leaves too few to object, and beside `f` dark too few to consent. On a restored row, the old process then waits for the dark ones.
