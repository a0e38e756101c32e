# The treasury across lanes

> 2027-01-08, `6ea092c0`. **Holds.**

## The problem

Two transfers for one slot froze an exchange's hot account for good. Lanes let it carry on, but its books took every slot below `next_sequence` for decided, and a deadlock now holds the whole run behind it: up to 4,096 withdrawals.

## The decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| How the books cross a lane | They stay in a lane until they have all that a quorum shows settled there. A floor for each closed lane then says what they account for. | Jumping when the opening is confirmed. Restored books would skip paid payouts, and pay them again. |
| What an opening covers | All that the treasury has signed. | Only what validators show, as a wallet does. That holds less, but a refund would then race our own transfers at gateways. |
| When a held payout is signed again | Once another transfer has its slot, or its lane can never fund it. | After a time, or on an operator's word. Either can pay twice. |
| A rival that looks like a pending payout | It counts as a discovered payout would, so the payout is neither sent nor cancelled. | A new status, which old programs would not know. |
| Openings, proofs, refunds and stakes | Payouts of one new kind, which are payments too. | Filtering them out. The statement and `credited` would then disagree. |
| When to prove the slot | After any start, check-in, change of leader or halt, just before the first payout. | Only after a restore that was noticed. The restores that matter are the ones that are not. |
| The cap on the value in flight | A tenth of what the account can spend. The tenth is a guess. | No default, or a fixed sum, which suits no two exchanges. |
| A frozen recipient | It waits for a second key. | Refusing. A repeat of a request that was paid would then fail. |

The steps themselves are the wallet's rules, in `crates/wallet-rules`. The books' part is tested on real processes, in `crates/cli/tests/treasury_lanes.rs`, and has no model.

A file log keeps only its last run, and an opening replaces that. Restored books would have taken the held payouts for unsigned. So the write that signs an opening, or closes a lane, logs every undecided signature.

## What it costs

Each withdrawal now waits for one quorum read of its recipient. `lantern-lab treasury --validators 4 --wallets 1000 --rate 1000 --seconds 6` ran once on each build, on four busy cores, the first a release build and the second a test build:

| Build | Accepted, p50 and p99 | Confirmed, p50 and p99 |
|---|---|---|
| `8cf3c353` | 25 and 201 ms | 188 and 504 ms |
| With the read, the cap and the proof | 68 and 201 ms | 188 and 549 ms |

Two more pairs ran later, on cores that compilers were also using. `8cf3c353` confirmed at a p50 of 199 and 229 ms, and the test build at 1,426 and 721 ms. So a machine that is short of CPU pays for the reads.
[Release builds on idle machines](../runs/what-thawing-cost.md#withdrawals) later took 2.5 times the CPU. One read of many accounts, made just before a run is signed, would remove most of them.

### Each part by itself

A release build of `ae08fbcd` was given temporary switches, and ran `lantern-lab treasury --validators 4 --wallets 1000 --seconds 8 --rate 2000`, which kills the service once.
The rows ran in turn, three times over, on 11 cores that compilers and tests were also using. So only large differences count, and the third round was the most disturbed.
CPU is summed over the service, the nodes and the lab. Every run paid all 16,000 withdrawals once.

| What is on | Confirmed, p50 in ms | p99 in ms | CPU in s |
|---|---|---|---|
| `8cf3c353` | 248, 348, 275 | 614, 795, 696 | 24, 22, 23 |
| All five parts | 582, 275, 1,917 | 2,818, 1,540, 5,702 | 48, 46, 35 |
| None of them | 307, 270, 299 | 680, 746, 721 | 23, 22, 23 |
| The check for a frozen recipient | 655, 328, 295 | 1,213, 787, 680 | **37, 46, 46** |
| The cap | 287, 729, 1,917 | **1,950, 2,785, 6,226** | 25, 23, 19 |
| The cap, with 83,215,230 left at the end instead of 199,230 (`--balance 100000000 --reserve 1000`) | 352, 328, 934 | 967, 778, 1,786 | 22, 22, 18 |
| The slot's proof | 606, 434, 803 | **1,426, 1,491, 2,048** | 21, 20, 19 |
| Lane reads in place of plain reads, in the signing loop | 381, 291, 1,311 | 836, 737, 1,917 | 21, 23, 18 |
| Migration 6's three new indexes of payouts (its columns are in every row but the first) | 344, 275, 1,147 | 868, 500, 1,770 | 22, 22, 17 |

Seven earlier runs, under a heavier load, had these p50 and p99. All five: 1,147 and 3,703, then 1,344 and 6,160. Without the check: 975 and 4,915, then 365 and 1,491. Without the cap: 1,426 and 2,032.
Without both: 574 and 1,524. With none: 254 and 631. Beside them, `8cf3c353` had 2,458 and 3,113 (during the build), 332 and 778, and 418 and 1,032.

- **The cap makes most of the tail, because the lab spends 99% of its hot account.** A tenth of what is left shrinks with each run, to about 20 withdrawals at the end, and each run takes a round trip.
  An exchange whose account is nearly empty will see the same. It can keep more there, or set `max_in_flight`.
- **The check doubles the CPU,** by about 1 to 1.5 ms a withdrawal. Each is one request to a gateway, which asks the validators. It was the first suspect for the tail, wrongly.
- **The proof adds about 0.7 s to the p99** of a run with a kill. Which of its steps takes that time was not measured: the look for locks, the second read, or its own round trip.
- Lane reads and the indexes cost nothing that these runs can show.

Nothing was changed. A floor under the cap, or a cap that remembers a higher balance, would put more than a tenth at stake. Sharing a check among the requests for one recipient was not built:
the lab's 251 recipients each come up every 125 ms, so few checks would overlap, and a real exchange has more recipients. The check needs a gateway call that takes many accounts.
