# One keyring for a million accounts

> 2027-01-10, `a19d410b`. **Holds.**

A model that played an exchange's engineer made five wallets a second from Python, each a folder, and paid from 1,000 of them in an estimated 340 s. Of 98 feeds of 1,024 accounts, 16 worked.
The aim was a million accounts in 2 GiB, open within two minutes, and 5,000 payments a second with a p99 within a second, through a kill.

## Paying once

| Option | Verdict |
|---|---|
| A `Wallet` for each account, made on demand | Rejected by arithmetic. A payment makes over a dozen transactions, two of them synced, and a read of its own. |
| Give the wallet's outbox an account column, and batch beneath it | Rejected. Most of its rules are for what a keyring need not have: queues behind undecided slots, lists with homes, tills, blank signatures. |
| **One transfer in flight for each account, signed only with every earlier receipt in hand** | Chosen. The argument is three sentences, in [`turn.rs`](../../crates/wallet-rules/src/turn.rs), and trusts no outbox to be the newest or the only one. |

The price is that one account pays once for each read and round trip. A busy account belongs in a wallet.

`Rules::turn` has no I/O. It asks the same `likeness`, `standing` and `may_hide` as every wallet. Thawing is not written again: an account that meets a rival is lent to a real `Wallet`, in a folder of its own.
**The three older loops were not moved into `wallet-rules`,** and the simulator does not run this one. A test of its own plays 5,000 seeds of three copies, with stale reads, old outboxes and new lanes, and finds a double payment if either half of the rule is left out.

- Every payment is read for, in a shared list. Signing on the last known credits would save a round trip, but a closed lane would then go unseen.
- A read's `undecided` flag does not send an account to the slow path. One validator could set it on all of them.
- The hook is asked after the search for the id. Asked first, it would call a payment refused that was made before a restore.
- The wallet's guesses at a retyped or renamed id are left out. Programs do not retype, and after a restore they would make each repeated fee unsure.
- A beaten payment is signed again by the same call, since the winner's receipt is one more earlier slot.

## Cost and history

The wallet counts its rows from slot 0 to know that none is missing. Here each row that is signed records that all before it were proved, so the check is one step of an index. Stamps and contents have indexes, over only the rows that need them.
A long history is fetched with a stored cursor, and each page that brings something new renews the timeout.

## Deposits

| Option | Verdict |
|---|---|
| Gateways' feeds | A million accounts need 21 gateways with tokens, and each validator would match every transfer against them. |
| Poll every balance, and fetch what changed | 25 s a round at one gateway's limit, for ever. |
| **Read the whole network's entries from an indexer** | Chosen. It costs about 100 bytes for each of the network's transfers, and nothing for each account. |

Slow polling stays, as the audit: only a quorum read can show that an indexer left something out. It compares sums, and so a new deposit can make up for a hidden one until the next round.
That first let a restored, busy account lose old deposits with honest indexers. So an account that had credits when it was opened is fetched until the sums meet exactly, or its history ends. `Reckoning` would close the rest, at a request for each account.

A cursor that was only a number would, after a restore, point into another order, and lose or repeat deposits in silence. It carries a running hash, and is refused instead.

## Measured

Every run is here. Each had four validators and an indexer on the same machine (Zen 5, with IFMA), whose 32 cores stood at a load of 75 to 100 from other work. No run had a violation.
`lantern-lab keyring` had two gateways, and all of it ran on 12 cores. Each run has one kill. Times are in ms.

| Accounts | Rate, seconds | Open | Paid a second | Confirmed: p50, p99, worst | Deposit: p99 | Paying again after | MiB |
|---|---|---|---|---|---|---|---|
| 1,000,000 | 5,000, 30 | 21.5 s | 4,969 | 199, 631, 750 | 2,458 | 294 | 502 |
| The same | 5,000, 30 | 21.0 s | 4,968 | 182, 524, 827 | 1,802 | 248 | 511 |
| The same, an earlier build at usual priority | 5,000, 20 | 23.1 s | 4,940 | 250, 746, 1,010 | 2,982 | 304 | 475 |
| 1,000, that build, on shared cores | 2,000, 6 | 0.5 s | 1,956 | 197, 463, 591 | 1,589 | 219 | 162 |
| 1,000 | 5,000, 10 | 0.3 s | 4,833 | 236, 655, 773 | 1,655 | 169 | 240 |
| 100,000 | 5,000, 10 | 2.1 s | 4,928 | 156, 574, 728 | 1,753 | 211 | 368 |
| The same, with every disk in memory | 5,000, 10 | 2.2 s | 4,930 | 146, 565, 723 | 1,557 | 207 | 369 |
| The same, with `--restore` | 5,000, 10 | 2.3 s | 3,782 | 186, **1,376**, 8,362 | 2,425 | 525 | 512 |
| The same, at three times the aim | 15,000, 10 | 2.1 s | 12,029 | 2,884, **4,031**, 4,241 | 5,046 | 709 | 964 |

From Python, against `lantern localnet --indexer`, which has one gateway, on shared cores, once each:

| Step | 1,000 | 1,000,000 |
|---|---|---|
| Open | 0.07 s | 37 s |
| Fund, from one wallet | 0.4 s | 201 s, and 1.5 GiB |
| Read every balance | 0.02 s | 35 s |
| Stream every deposit | 0.13 s | 32 s |
| Pay from each | 0.16 s, with no kill | 31 s for half, a kill, and 58 s for the whole list again; 1.2 GiB |
| Restore from the phrase: open; every deposit | 0.5 s; 0.04 s | 42 s; 27 s, and the old cursor still fitted |
| Repeat paid ids there | 0.3 s | 17 s for 50,000 |

A payment takes about 650 bytes of disk, and a deposit 800. Nothing is pruned.

## What stands in the way

- **Opening** is the read: a gateway gives one address 40,000 balances a second. Deriving and signing with a million keys took 5 s.
- **After a restore** each account fetches its receipts by itself, at about 3,000 a second. The pass that finds deposits could bring those in too.
- **Above about 12,000 a second** it falls behind on these cores. That was not profiled. Our guess that syncs made the median was wrong: with disks in memory it fell by 10 ms.
- Not measured: 100 validators, a wide area, or following an indexer while the network is at its full load.
