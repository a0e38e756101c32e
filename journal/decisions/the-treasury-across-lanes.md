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
