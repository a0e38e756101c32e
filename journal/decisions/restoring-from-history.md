# Paying nobody twice after a restore

> 2027-01-02, `2035de9`. **Holds.**

A payout's ids lived only in the wallet's folder. [After a restore](../incidents/what-a-wallet-does-not-know.md) the wallet could count the transfers that it had
no names for, and so it refused every named payment until someone had checked by hand. An indexer can now show those transfers. It cannot say what they were for.

| Option | What is wrong with it |
|---|---|
| Match on recipient and amount | February's wages look just like January's, and would be skipped in silence. |
| Keep the ids on a server | A second thing to back up and to trust. |
| **Put a hash of the id in the reference** | Whoever guesses the id can confirm it. A row with a reference of its own has no room. |

We stamp, and ask about the rest. A row with its own reference that matches a transfer from elsewhere could be either month's, so nothing is signed until
the operator says which. An indexer could hide the very transfer that matters, so the wallet needs one for every slot up to the quorum's next sequence.

On a busy machine, with a test build, a payout of 100,000 rows took 13 s. Repeating it after a restore took 14 s, and signed nothing.

## Two mistakes

- A fault test failed when stamping came in. The SDK had signed a key with no reference, and the command, sharing its folder, took the stamped payment
  for a different one. Both spellings now count as the same. The test is unchanged.
- A test with a dead indexer first in the list passed, but took 244 s: each indexer was given the whole patience. Each now gets a turn that starts at a
  second and doubles, and the same tests take 7 s.

## What went

- **A feed for each open wallet.** The browser wallet already made a quorum read every 10 s, which shows whether anything is new. Only then does it ask
  an indexer. With none, it follows a feed for at most 5 s for each new sum. The price is that an idle wallet shows a payment up to 10 s late. On the screen
  for being paid it reads every 1.5 s.
- **`lantern export` and `verify --export`.** An export was as complete as one validator's log, and could not prove it. An indexer can. Validators still answer the
  request, which indexers use.

Receipts were most of a large outbox: those 100,000 payments took 74 MB, and 24 MB after `lantern prune`. It is never run by itself, since an indexer can be lost too.
