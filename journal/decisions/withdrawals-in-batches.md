# Withdrawals in batches, from Python

> 2027-01-08, `d6b11fbc`. **Partly holds.** Single withdrawals are still slower than at `8cf3c353`.

A trial launch got 23 withdrawals a second from one client, and [two new guards](the-treasury-across-lanes.md#each-part-by-itself) had slowed them at 2,000 a second.

## Why one client was slow

Each withdrawal waits for a quorum read of its recipient, and a busy gateway begins reads up to 25 ms apart. One client, in one run of 80 requests, got 27 a second, and 31 with signing halted.
So the first guess, that requests wait behind the signer's writes, was wrong. `8cf3c353` gave 218, so the trial's 23 on that build was not reproduced.
That build read a recipient only for an amount below the reserve, which may be what the trial paid.

A batch reads 128 recipients at once, each once, and none for a repeat. Starting all 1,000 at once was rejected: their three seconds would run out in the gateway's queue, and they would pass unchecked.

## The two guards

Neither is looser. A tenth at a time takes the same number of runs, so each run was made shorter. Remembering that a recipient was not frozen was rejected: it would miss a freeze, and help only the lab's 251 recipients.

A release build with temporary switches ran `lantern-lab treasury --validators 4 --wallets 1000 --seconds 8` on eight cores, at a load average of 100 to 140. Only large differences count. Every run paid each withdrawal once.

| What is on | Confirmed, p99 in s | CPU in s |
|---|---|---|
| `8cf3c353` | 2.0, 1.5, 1.6 | 24, 21, 22 |
| None of the four | 9.7, 8.8, 9.4 | 51, 50, 49 |
| All four, in turn with the rows above | 5.1, 4.3, 4.0 | 41, 39, 36 |
| Only the signature cache: proofs from one read share their signatures | 7.8, 7.8 | 41, 39 |
| Only reading no more of the backlog than the cap lets go | 10.6, 5.4 | 48, 39 |
| Only making the next run's read while the last is recorded | 7.7, 8.3 | 46, 49 |
| Only `jsonb_each`: SQLite printed and parsed each row once for each column | 6.6, 7.4 | 42, 46 |
| All but the shorter read of the backlog | 5.4, 5.7, 6.9 | 40, 38, 44 |
| All four, in turn with that | 3.5, 3.5, 3.0 | 33, 36, 39 |

An earlier round, without `jsonb_each`, had a p99 of 7.9 s with none, 5.8 with all three, and 9.6, 10.7 and 8.7 with each alone. So no part alone is shown to shorten the tail, and the early read has the least evidence.
What is left is an HTTP request for each recipient, which needs a gateway call that takes many accounts.

## From Python

`sdk/python/examples/exchange.py` paid 10,000 new accounts from a release wheel, on the same cores, and a quorum read checked each. In turn, it got 1,391, 1,383 and 1,399 a second with none of the four, and 1,938, 1,797 and 1,857 with all. On sixteen cores it got 2,026, 2,317 and 2,257.
Its first versions got 992 to 1,283. They served webhooks in the same process, or repeated each batch to see it confirmed, which is a write. Most cores were idle: the books' one writer is the limit.

CI does not use `maturin build`, which picks other features and so builds every dependency again. It packs the workspace's own debug module with maturin's metadata.
