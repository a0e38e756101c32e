# Attacking rosters

> 2027-01-08, `30e74f8b`. **Partly holds.** A model that wrote none of the code attacked it.

| Question | Answer |
|---|---|
| Can two drafts be final? | No fork was found, in the longer model or in 26,250 seeds. |
| Can liars block rosters? | They could: [Z461](../bugs/Z461-bonds-put-by.md). |
| Can a hidden roster make a wallet pay twice? | It could: [Z460](../bugs/Z460-a-hidden-roster.md). |
| Endpoints, floods of pages, cutting off old validators, and old locks with `has_more` | Reading the code showed no hole. None was tried. |

Two of those seeds failed, with rosters, anchors and takeovers. Both come from anchors: 4613390 is [Z462](../bugs/Z462-restores-look-like-a-twin.md), and 4614531 is [Z463](../bugs/Z463-a-split-roll-call.md).
