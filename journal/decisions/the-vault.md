# A vault for receipts

> 2027-01-08, `6ea092c0`. **Holds,** but a validator now [prunes only what is copied](../bugs/K3-every-indexer-is-down.md#what-the-vault-left).

If every indexer was down while validators pruned, [receipts were lost](../bugs/K3-every-indexer-is-down.md). We had argued that no fix was possible. That
was true only of the validators' own disks: an object store has no bound, and fails apart from the indexers.

## What is copied

| Option | Verdict |
|---|---|
| The segment's file | Rejected, by reading. A certificate's batch may be in an earlier segment, so a file does not stand alone. It also holds locks and senders' signatures, which no indexer wants, and every later record kind would become the indexer's business. |
| The segment's entries, each whole | Built. Each is the log's `Learnt` record, whose bytes are frozen already. The price is that a batch which liars certify in many parts is copied once for each. |

## When the vault is away

| Option | Verdict |
|---|---|
| Prune only what is copied | Rejected. Validators that share a cloud would fill up and halt together, with no fault of their own. |
| Keep uncopied segments beyond the budget | Rejected. It puts off the same choice, and a full disk ends the process. |
| Copy just before pruning | Rejected. Any outage would lose receipts at once. |
| Copy as soon as a segment closes, prune as before, and report what was missed | Built. The whole log is the queue. |

The pruner gives way a little: while the copier is behind the checkpoint, the log may take 15/16 of the budget in place of 7/8. Otherwise a checkpoint could
free a batch just before its certificate, in the open segment, had been copied. The copier's place is a file in the log's folder, so a wipe or a restore takes it along.

There is no vault by default, since we cannot choose an operator's storage.

## The library

`object_store` asks the cloud's metadata service for keys if it is given none, so it is always given some, if only empty ones. Its own transport would have switched on
HTTP/2 in `reqwest` for the wallet and the webhooks too, so it gets a small one of ours.

## Tried

Four real validators with budgets of 8 MiB, of which one copied to SeaweedFS 4.18 on loopback, confirmed 96,000 payments. The store was paused for 12,000 of those,
which all went through, and nothing was missed. Indexers were started only afterwards. With no vault, or a wrong key, one lacked 62,705 receipts, and said so. With the vault,
signed or anonymous, it proved itself complete within 25 s. That is one run, of a debug build. The copier has not been measured at the full load.
