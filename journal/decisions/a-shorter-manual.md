# A shorter manual

> 2027-01-10, `d3229466`. **Holds.**

## The problem

`docs/` had 91,400 words, and an outside reader still found it too terse. Each fix had added a sentence where it happened to fit. So the design listed every constant, the limits of recovery stood in three pages,
and *vouch*, *witness*, *seal* and *stamp* each meant three things. The aim was 55,000 words.

## The options

| Option | Verdict |
|---|---|
| Tighten the sentences | No. They were already too dense, and that is how the manual got so. |
| Move pages out of `docs/` | Done for what only testers read: the promises, the lab and the simulator, 22,200 words. It shortens nothing, so it is counted apart. |
| Give each fact one page, and drop what the code, `--help` or an OpenAPI file gives | Chosen. |

The design now explains, `ARCHITECTURE.md` argues safety, `security.md` lists the limits, and `known-issues.md` the bugs. A guide gives a constant only if a user must act on it.
Before the cut we searched the code and the journal for a sample of fifteen mechanisms that were to go, and the code named each. `git show d3229466:docs/PAGE` has the longer text.

| Page | Words before | After | What went | Where it is |
|---|---|---|---|---|
| `design.md` | 8,311 | 3,315 | The flow controller's, the finisher's and the scheduler's constants, and a second copy of the safety argument | `flow.rs`, `finish/`, `checkpoint/`, both `tuning.rs`, and `ARCHITECTURE.md` |
| `gateway.md` | 4,188 | 1,924 | Rules of eviction, and limits that no operator can set | `crates/http`, `gateway-rules` and the settings' template |
| `protocol.md` | 11,695 | 9,568 | Formats that only our servers use, and a second copy of a wallet's rules | `crates/net/README.md`, to which 1,600 of these words moved, and `wallets.md` |
| `security.md` | 5,875 | 3,803 | A second copy of the known issues, and each attack's constants | `known-issues.md`, and each bug's page |
| `operating.md` | 5,047 | 3,123 | Three tables of sizes became one. The store's inner workings | `budget.rs`, `salvage.rs`, and [Outlasting](outlasting.md) |
| `history.md` | 3,678 | 1,788 | Routes, how damage is found, and old runs | The OpenAPI file, `crates/indexer`, and [the runs](../runs/the-history.md) |
| `merchants.md` | 4,167 | 2,289 | Routes, and a second table of statuses | The OpenAPI file, and `exchanges.md` |
| `exchanges.md` | 4,908 | 3,462 | Cases of a write-off, which became four steps | The OpenAPI file, and `treasury.rs` |
| `wallets.md` | 3,690 | 2,800 | Eight cases of `unsure`, which became the four options that end them | The command's own message |
| `glossary.md` | 2,105 | 1,577 | Words that only one module uses | That module |

The lab's page lost 2,200 words of options and scenarios, which `--help` and each scenario's first lines give.

## What was stale

- The protocol said to ignore any unknown parameter of a link, where both SDKs refuse a name with odd characters. It also left out that a nonce is refused as a link's reference. A client that followed it could have dropped a garbled amount.
- It limited every body but a receipt to 4,096 bytes, though lists may be longer. It named `Glance` and did not define it.
- The merchant's guide still spoke of validators that "accept a loss", which is gone.

## A second reading

A model that wrote none of it compared nine pages with their longer texts, and put back about 1,000 words. Most of what mattered was in `exchanges.md`, and none of it was a constant. The cut had kept each step, and dropped what happens if it is done late or cannot be done:

- An unpaid payout is sent on resuming, and a request that is repeated after its line is closed can be paid twice.
- Resuming costs a reserve, and stays halted without one. A restore brings back a halt, and undoes a write-off.
- The service's own upkeep raises `payout.confirmed`, and closed lanes make its balance differ from `lantern balance`.

It then followed the guides with the binaries of `831411b7`, by hand and with no systemd or nginx: a real network of four, two of them anchored in a PostgreSQL behind TLS, with a gateway, an indexer and a shop.
It restored a store from a backup, lost a disk, lost a witness beside a dark validator, restored the shop's books with and without its send log, and wrote off two payouts behind a stand-in gateway that had no receipts. It found no bug in the product.
A Python client of 73 lines, written from `protocol.md` alone, paid and verified its receipt at the first try. That met only committee 0, and a batch of one.

| What was missing or wrong | How it showed |
|---|---|
| A lost disk takes 20 s with an anchor, and not 10 | It first waits to claim the row |
| Cancelling during a halt answers 503 until the resume | The steps said to cancel before resuming, and to ask again until `cancelled` |
| Raising `per_day` takes a restart, and releases nothing | A payout stayed `awaiting_approval` after both |
| The recipe for production sets no webhook, and the setting was not listed | `init` wrote no `[webhook]` |
| `GRANT EXECUTE` counts only in the anchor's own database | The validator warned |
| `lantern audit` needs the validators' addresses | It failed in a folder from `lantern join` |

## What stands in the way

`docs/` is under the aim only with the move. With the moved pages counted, the text is about 71,000 words.
The protocol is nearly all formats and checks, which a client needs. The promises, at 10,200 words, are a list whose rows must keep their meanings. Examples that tests run, and the table of dependencies, are about 3,000 more.
