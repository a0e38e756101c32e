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

`lantern-lab keyring --accounts 1000000 --rate 5000 --seconds 20`, with four validators, two gateways and an indexer on the same 12 cores of a machine at a load of 98, opened in 23 s, held 475 MiB, and had a p99 of 746 ms through the kill.
