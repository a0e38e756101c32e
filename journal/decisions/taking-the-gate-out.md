# Taking the gate out

> 2027-01-09, `8c27150a`. **Holds.**

## The problem

[The gate](the-gate.md) and [seals](seals-that-are-receipts.md) were built to end [L2](../bugs/L2-spoiled-turns.md) and [Z10](../bugs/Z10-no-room-to-catch-up.md), and were off. They were to go on only if a new tester could make them lose no receipt, and give no wrong answer. Otherwise they were to go.

## What worked

We switched them on, on a branch, as version 2 of the rules. The siege of 100 [passed unchanged](../bugs/U63-the-siege-of-a-hundred.md). Every checker learnt the mark, and four languages verified a sealed receipt.

These sieges ran once each, on real debug builds and five busy cores, with one of four validators dark. Each padded batch paid one of a shop's invoices. No vote stopped for want of room, the shop counted every payment once, and the indexer had every receipt.

| Scene | Checkpoints | Payments to the shop | Of the indexer's receipts, sealed | Slowest honest payment |
|---|---|---|---|---|
| 60 turns of 2 s, in 512 MiB | 50 | 2,735 | 0 | 0.2 s |
| Upgraded from `619b9194` under load, and switched by a roster. Then 20 turns, with the shop and the indexer down | 19 | 1,035 | 3 | 1.1 s |
| Turns of 15 s for 100 s, with those two down, and a validator killed in each | 6 | 1,129 | 109 | 7.5 s |

No invoice's deadline passed in those runs, so they could not show what follows.

## What failed

A model then tested that branch on real processes. In about half an hour it found six bugs, and none of them showed with the gate off. It lost no receipt.

| Bug | What it takes | What happens |
|---|---|---|
| [Z1960](../bugs/Z1960-requests-shut-the-gate.md) | Ten messages from one liar | Honest payments wait 30 s, long after it has gone |
| [Z1961](../bugs/Z1961-a-long-run-never-settles.md) | The same | A valid receipt is never taken |
| [Z1962](../bugs/Z1962-a-seal-makes-a-payment-late.md) | One message from one liar | A shop expires and refunds punctual payments |
| [Z1963](../bugs/Z1963-a-laggard-redates-receipts.md) | No liar: a laggard with one peer | A shop expires punctual payments |
| [Z1964](../bugs/Z1964-redelivery-crawls.md) | No liar | Deliveries are refused for most of each turn |
| [Z1965](../bugs/Z1965-abandoned-transfers-wait.md) | As Z1960, with a listed gateway | Abandoned transfers stay locked, and reads wait |

Four of those look easy to mend, though we did not try. The two about dates come from the design. **A seal saves room by putting many batches under one header, and a header has one date.** Shops and indexers rely on that date.

## The options

| Option | What came of it |
|---|---|
| A seal for each date, or each minute | Only reasoned. Attackers choose their stock's dates, so it would take a round for each entry, and the bound is lost. |
| The earliest date of its runs | Only reasoned. A liar could backdate anyone's payment, beside an old one of its own. A wallet that searches since some time would miss it, and pay again. |
| A date for each run | A new kind of receipt, which no verifier in use would accept. |
| A shop takes a seal as in time, while the invoice is open | Built, and its test passed. But a payment that really was late then pays the invoice, and an indexer's statements stay wrong. |
| Gateways and indexers hold a seal back until they have read a quorum's feeds | Not built. It adds waits to both, and a hostile gateway need not do it. |
| **Take it out** | Chosen. |

L2 needs `f` liars with a stock, loses no money, and gives no wrong answer. The gate traded that for wrong answers after ordinary faults, and for cheaper attacks. That is why [news on credit](../proposals/news-on-credit.md) failed too: a limit on what few hold falls on honest recovery.

## What went, and what stays

The rules went, with their model, tests and planted bugs. So did the changes for U63 and the checkers' mark, which served only them. `2348600f` is a commit that has it all, and switching it on takes only `Protocol::SEALS = 2` as the newest version.

Wire 5 and store 6 are frozen, and have places for three requests, one kind of entry and one record. Those are still read, and nothing makes them. No stored data changes.

L2, Z10 and the rest of [Z12](../bugs/Z12-leeway-beyond-the-budget.md) are known issues, each with a test that is expected to fail. The lab's `siege` plays the attack on real processes. A next attempt should begin with a receipt that keeps its date.
