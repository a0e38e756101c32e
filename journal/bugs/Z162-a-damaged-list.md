# Z162: Damage to an archive's list ends its search

> 2027-01-03, `ac3bf4c`. **Fixed.**

## How it showed

An independent model attacked [Z160's fix](Z160-an-archive-stops-looking.md) with four real validators. An archive lacked 16,257 receipts, and their holder was down. One byte of its list of them was changed, in a segment of the log that had been closed by hand.
The archive started, logged "a record cannot be served; check the disk", and voted. When the holder was back, it fetched none of them. If no indexer gets them either, they are lost once the holder prunes.

Nothing gave a wrong answer. A new indexer that reached only the archive said that it lacked 16,257 transfers. One that reached the holder became complete.

## The cause

Later checkpoints pointed to only one copy of the list, and a start passed over a copy that it could not read.

## The fix

[The list](../../crates/validator-rules/src/replica/missing.rs) is logged at two checkpoints, and each later one points to the last two copies. That is two records of the kind that there was one of, so the store's format is the same.
[A start](../../crates/validator-rules/src/restore.rs) takes the newer copy, or the older if any part of that is damaged. It searches for nothing, and the next two checkpoints log new copies.

If neither is whole, the archive cannot tell which receipts it has. So it lists every settled slot as missing, as it would with an empty store, and reads its peers' logs from their beginnings while it votes.

Two other ways were tried first. Reading the log backwards for an earlier copy had no bound, and failed if that was damaged too. Giving up the whole store left the archive unable to vote while the holder was down.

## What it cost

- While receipts are missing, each start or install logs one more copy of the list, at 48 bytes for each sender.
- If the older copy is used, receipts that came between the two are logged twice.
- **If both are damaged, all that its peers still keep is logged again.** Beside another archive, that doubles its log. Indexers store each receipt once.
  The list then has every account that has ever paid. A separate program that built the same map for ten million took 750 MB, and 4.4 s of processor time. A start pays that before it votes. It was not run on a store of that size.

## Tests

Both are in `sim/tests/installing.rs`. `an_archive_gets_each_receipt_though_its_list_is_damaged` was expected to fail, and passes with the same body. `an_archive_gets_each_receipt_though_every_copy_of_its_list_is_damaged` fails without the last resort.

The first case was run again by hand, with four real validators on a busy machine. Two pruned, and the holder was an archive. A new indexer that reached only the damaged archive counted its receipts.

| Build | What was damaged | It voted after | Receipts | Its log, and the holder's |
|---|---|---|---|---|
| `dce7b7c` | The copy | 0.3 s | 34,559 of 82,201 | 7 and 19 MiB |
| Fixed | Nothing | 0.3 s | All 80,201 | 14 and 18 MiB |
| Fixed | The newer copy | 0.2 s | All 82,201 | 14 and 18 MiB |
| Fixed | Every copy, and it was killed again some checkpoints later | 0.2 s | All 90,201 | 21 and 19 MiB |
| Fixed, on a store of `dce7b7c` | The one copy that was pointed to | 0.1 s | All 84,201 | 20 and 18 MiB |

## The independent attack

An independent model lost no receipt.

- In the simulator, records were cut to 8 senders, so that each copy had four. One record was damaged in either copy, or in both, at the same place or at different ones. The refetch met 60 kills, or a disk that was full for a minute. Once the archive missed six more checkpoints first. In all nine cases it exported every receipt of the busy account, and served one for each of the 30 other senders.
- With real processes, both copies were damaged in a store of `dce7b7c`. The archive was killed nine times before and during the refetch. A new indexer that reached only it counted exactly the 90,201 transfers of the ledger.
- So it did on stores of `9bf3a0d`, with its one copy damaged, and of `bbf38ff` (version 4), with none. That last archive did not take its list for lost: its log stayed smaller than the holder's.
- Both tests fail with the fix taken out.
- By reading, the refetch stops only when the disk is full. So an archive whose disk is over half full can fill it, if both copies are lost and a peer is an archive too.
- By reading, a kill between the two pointers does no harm: the snapshot has not moved yet, so the earlier list is replayed. That moment was not aimed at. No list of over 16,384 senders was run.
