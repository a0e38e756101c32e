# One scheduler for fetches

> 2027-01-08, `21e04bab`. **Holds.**

## The problem

Asking untrusted peers for data was written four times: for entries, for a checkpoint's blobs, for an archive's backfill, and for blobs lost before a load. Each had its own timeouts.
Entries had three open bugs: [Z183](../bugs/Z183-requests-that-trickle.md), [Z205](../bugs/Z205-a-link-that-closes-at-long-requests.md) and [Z255](../bugs/Z255-fetches-that-take-over-ten-seconds.md).

## The choice

[One scheduler](../../crates/validator-rules/src/fetching.rs) owns claims, windows, places, hedges and backoff. Each caller only says who has what, and sends the request. Four constants went.
An archive's turns, and the choice among checkpoints, stay with their callers, since they decide what is wanted.

| Change | What it mends |
|---|---|
| A peer's last eight requests stay open. A late answer widens its window, unless it waited in our own queue. | Z255, for answers that take up to about 80 s |
| An answer shows only that the link carries fetches [no longer than its own](../../crates/validator-rules/src/net/unanswered.rs). | Z205 |
| A fetch is relayed if one as long took over 4 s, while one half as long was on time. | Z183. The laggard has its 400 entries 14 s after its links return. |

Those ran only in the simulator. The last may send a laggard needless copies through a gateway, within the relays' rate limit. It was not tried among 100 real validators, where [Z14](../bugs/Z14-late-among-a-hundred.md) showed.

By arithmetic, 24 places with answers of 2 MiB bring 2.5 million transfers a second at a round trip of 200 ms. A voter has eight places. More needs only a larger number, if there are as many peers. A small committee would also need several claims at one peer, which the list of open requests can hold.

## What failed

- For Z183, we first only shortened the wait for an unanswered fetch. On a trickling link, each is answered before the next can leave, so nothing was ever relayed. The evidence has to outlive the answer.
- At one point the siege of ten finished 14 payments, where it had finished 36. Neither fewer places nor narrower windows for noted entries mended that, so those were undone. It passed again on top of later work on finishing and reads. We did not trace it.
