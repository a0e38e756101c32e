# Upgrading from 0.2.0

> 2027-01-10, `831411b7`. **The upgrade works. The documents and the package's check were mended, and one stall is open.**

Two promises had not been tested since lineups: that programs of 0.2.0 keep working, and that stored data opens in every later release. A model tested both, as an operator and a user. Every run is here.
All were on one machine of 32 cores, which other work kept at a load of 60 to 250. So they show what works, and little about time.

## An operator's rehearsals

0.2.0 founded a real network of seven validators, six of them anchored in PostgreSQL in another network namespace, with a vault, two gateways and an indexer. One shop had SQLite and a send log in files, and the other PostgreSQL for both.
These ran throughout: 0.2.0's command, paying invoices that were then refunded in part, reading, paying `--direct`, and paying out several hundred rows a second; 0.2.0's Python and TypeScript SDKs, each checking its feed and the payee's exact balance after every payment; and the new command.

| Step | First, to `831411b7` | Second, to `3bff01ee` |
|---|---|---|
| The indexer, gateways and validators, one at a time | No call failed. Validators voted again in about 1 s | The same, with one validator left on 0.2.0 |
| Back to 0.2.0, and forward again | No call failed. A validator whose anchor sees files' times doubted for 14 s | |
| The shops | Both refused their settings until `public_url` and `per_day` were set. Their records were the same afterwards, and `dated=made` gave the old statement | One was left on 0.2.0 through version 2, and went on selling and refunding |
| Version 2 | Only `--direct` of 0.2.0 failed. 0.2.0 then refused the store and the books | The same. The old validator stopped and said to upgrade, and then voted in 11 s |
| A new key | An operator's own, with its store and anchor: it voted in 16 s | A newcomer's, for a dead seat: 12 s |
| Afterwards | Every client of 0.2.0 failed, with no wrong answer, and the new command lost no call. It finished what they had left, and their histories added up. The audit was exact, and the first receipt verified | The same, and so did 0.2.0's short receipt |

In the first, the rig started one validator before the old process had let go of its store. It refused, rightly, and was down for 107 s. The rig's payer of payouts also ran out of money for a minute.

The second was repeated on the final code, `ac682283`, with the same results.

Another network took the long way, with a payment at each stop: `8fbde3f`, 0.1.2 and an enrolment, 0.2.0, a roster to thaw, `831411b7`, enrolling again, and version 2. Each refusal named the right step.

### What was wrong

| Find | What was done |
|---|---|
| The guide to replacing a key said `roster status --until 1`. On an upgraded network that is open already, so it succeeded **while the old key still counted** | It names the draft's number |
| The guide said that wallets which use gateways need nothing for version 2. 0.2.0's `audit` and `shorten` fail then, and it cannot read a new short receipt | The guide and the changelog say so |
| 0.2.0's default `public_url` is refused on a real network, which a shop learnt only once it had stopped | The changelog has it edited first |
| The changelog had no order, in 12,200 words | It has seven steps, in 3,400 |
| `scripts/check-package` had failed since `9f593571`, which put `https://` in the guide that it follows | Mended |
| In that check the packaged validator doubted its disk at its first start. A wrong guess was that systemd touches the witness. In fact the container has a boot id of its own, which a sandboxed unit does not see | The check gives the unit that id, and demands the first life |
| No guide said how to depend on the Rust SDK | One does |

These were left, since each fails safe, and most are in programs that cannot change:

- After version 2, **a gateway of 0.2.0 says that it is ready** until a batch of its own is refused. Twelve payments that listed it beside a good one took 0.5 to 1.8 s, but for one of 6.5 s.
- After a new key, 0.2.0's TypeScript says that the network cannot be reached, and its `verify` that a new receipt was altered.
- A TypeScript program that begins with `sync`, as 0.2.0's guide does, fails at each start if the old SDK left a payment pending, until that is repeated or cancelled. That is the price of [F28](../bugs/F28-an-hsm-signs-a-row-that.md).
- `lantern status` names a seat's former operator until its network folder is fetched.

## The outside check, and scenarios

| Run | Result |
|---|---|
| The check, `-upgrade-from` 0.2.0 to `831411b7`, seed 1, excusing only `P8/undecided` | Held, over 151,876 transfers |
| The same to `ac682283`, seed 2 | **Could not run:** the check could not listen on a port that it had just probed. A wrong guess was a race on its counter. A child that is forked during a probe keeps that listener until its `exec`. In a small program that happened in 222 of 4,555 probes, and in none of 3,143 under `syscall.ForkLock` |
| That again, unchanged | **Failed once,** on `D6/hung`: a standby did not vote, which is [Z4780](../bugs/Z4780-an-unreached-standby-misses-version-2.md). All else held, over 160,525 transfers. It was not run again |
| `upgrade-one-machine.toml`, with 0.2.0's lab, to `831411b7` | Passed. All 1,336,418 payments were confirmed, the slowest in 11.0 s |
| `power-cuts.toml`, with no anchors | [Passes only sometimes](../bugs/Z200-power-cuts-in-quick-succession.md) |

## Programs of 0.2.0

Each ran against a new network of `831411b7`, which begins in version 2.

| Program | Result |
|---|---|
| The commands in 0.2.0's README and its guides to wallets, the counter, many accounts, holders, keys and rosters, with the new command | All seven passed |
| The same, with 0.2.0's command | Six passed. `roster draft` said to upgrade |
| 0.2.0's guides for merchants and exchanges, with the new command | Both passed |
| 0.2.0's TypeScript SDK and browser wallet, by their own live tests | 18 of 18 |
| 0.2.0's Python SDK, by its own tests | 32 of 33. The other founds a network that cannot thaw, which is now refused |

These ran against `3bff01ee`.

| Program | Result |
|---|---|
| 0.2.0's Python tests and its exchange, with the new SDK | The same 32 of 33 |
| The guides to wallets, holders, keys and the counter, begun with 0.2.0's command and finished with the new one | All 18 places to switch passed. So its holders' folders, HSM wallets and encrypted keys open |

## Old formats

Ten formats had no test with a release's own bytes, only hand-made ones or none. Each release was built from its commit to write them, and all opened whole with no change to the product.

| Format | Written by | Test | New |
|---|---|---|---|
| Stores 2, 3 and 4 | `8fbde3f`, `8379158`, `f38c1b5` | [`old_stores.rs`](../../crates/cli/tests/validator/old_stores.rs) | Yes |
| Stores 5 and 6 | `8cf3c353`, 0.2.0 | The same | |
| Outboxes 3 and 9 | `8fbde3f`, 0.2.0 | [`old_folders.rs`](../../crates/client/tests/sdk/old_folders.rs) | Yes |
| Outboxes 6 and 7 | `8cf3c353`, `619b9194` | The same | |
| Books 4, and the chained send log | `8fbde3f`, 0.2.0 | [`released.rs`](../../crates/merchant/tests/service/released.rs) | Yes |
| Books 5 and 6 | `8cf3c353`, `619b9194` | The same | |
| Indexer 1, on SQLite | `8fbde3f` | [`upgrading.rs`](../../crates/indexer/tests/indexer/upgrading.rs) | Yes |
| Indexer 2 | `8cf3c353` | The same | |
| Parcels 1 | `619b9194` | [`released.rs`](../../crates/vault/tests/released.rs) | Yes |
| The TypeScript store | 0.2.0 | [`old-store.test.ts`](../../sdk/typescript/test/old-store.test.ts) | Yes |

No fixture holds old books or a send log on PostgreSQL, which only the rehearsals opened, or indexer 1 on ClickHouse. Nothing opened 0.2.0's store in a browser.

## The packages

| What | Early | On the final code |
|---|---|---|
| A fresh clone: `scripts/demo`, the README's first payment, and its receipt with the demo stopped | | Passed, at `9a4fdee5`, one change to relays before the last. The shop's and the explorer's pages answered, but no browser was driven |
| `scripts/package` and `scripts/check-package`, with a binary that was built already | Failed, as above. It passed once mended. More runs served to find the boot id and to get the new demand right | Passed, with two invoices paid |
| TypeScript, from `npm pack` and from a git URL | Passed | Passed |
| Python, from a wheel and from a git URL, built without optimisation | Passed | Passed |
| Rust, from a git URL, with no lock file. It has no package | Passed | Passed |

Each SDK was installed outside the checkout, and paid by running its guide's examples, both 0.2.0's and today's.
