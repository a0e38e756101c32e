# A backlog that filled the gateways' links

> 2027-01-02, `c9c473b`. **Holds.**

[A rehearsal of the last check](../runs/the-last-check.md#at-third-size-and-it-failed) failed in two ways that no run on one machine had shown. Both had the same shape: a node took
a delay of its own making for someone else's fault, and its remedy added to that delay.

## The backlog did not drain

After an 8 s split, 100 validators confirmed about 43,000 payments a second, where 50,000 arrived. The slowest payment took 44.9 s, which breaks P5. Each gateway sends every batch to 100 validators, so
a drain fills its network link. Up to a fifth of the packets to a gateway's machine were lost, and nearly every transfer was batched twice.

Loopback has no such limit, so we reproduced it on small machines: 20 validators, 20,000 transfers a second from impatient wallets, and each gateway capped at 280 Mbit/s. Each row is one run.

| The gateway | Batched for each confirmed | The slowest payment |
|---|---|---|
| As it was | About 3 | Never confirmed |
| Packs the receipts that it sends to siblings, and sends its heartbeats to them first | It still collapsed, and senders' homes changed every second | |
| … and allows a sibling 5 s of silence, and keeps receipts through the backlog | 1.7 | 49 s |
| … and takes the network's delay from the least of 128 samples | 1.17 | 14 to 24 s |
| Only packs, and takes that least delay | About 2.3. It still collapsed | |

So there were two causes, and each was enough.

- **The window measured its own queue.** A gateway sizes its window by the network's delay. Batches that waited for the gateway's own link made that delay seem longer, which widened the window, which made
  them wait longer. The delay is now the least of many samples, and never below the least round trip of a poll (`5292f89`).
- **Siblings gave each other up.** A full link stalls for over a second, and a sibling that was silent for a second lost its senders to the others. Each move batched those senders' transfers again.
  A sibling is now allowed four times the longest silence that it has come back from, between 1 and 8 s (`8cd3987`). A fixed 5 s would have made every real failure cost 5 s.

Our first guess was that heartbeats waited behind receipts. Sending them first was not enough, so we did not keep it.

## Laggards fetched everything several times

Two validators that had been cut off took 225 s to catch up, where the limit is 180. They shared three cores. Each downloaded 5 to 8 GB that it already had, and counted about 2,700 stalled fetches.
Yet their peers had answered promptly: the answers waited 5 s, on average, in the laggards' own queues.

A follower asks another peer for what one has not delivered in 2 s, and repeats a poll after 1 s. With four peers that wastes little, since each has one fetch at a time. With 99, every repeat adds to the queue that caused it.
[An earlier collapse](own-queue.md) had taught us this for gateways' messages, and we had not applied it to peers' answers.

| Option | Why not, or why |
|---|---|
| Stretch the timeouts by the median time that polls take | A follower that is far behind hardly polls, since its lists are full. |
| Stretch them by the least wait of any recent answer | The queue is fair, so some cheap answer always goes first. |
| Count a fetch as under way until its answer is handled | Byzantine peers could then hold every place, by making their own answers wait. |
| **Tell the rules which answers have arrived** | It is exact. A poll is not repeated while its answer is unread, and a fetch keeps its claim for up to 10 s. |

Only the last was built. `scenarios/starved-laggard.toml` shows the fault on one machine, though weakly, as it has only 39 peers.
Its laggard has too little processor to catch up at all while it is starved, so we compared its progress after 50 s of that, in one run each.

| | Bytes from peers | Entries that held news | Stalled fetches |
|---|---|---|---|
| `8cd3987` | 301 MB | 2,130 | 129 |
| `c9c473b` | 139 MB | 3,628 | 55 |

At first we mended only the fetches, and the bytes hardly fell: most of the waste was repeated polls. With one busy loop and not three, the old code caught up in 14 s and the new in 17, so this gains nothing
unless the queue is seconds long. When the rehearsal was repeated, the longest catching up took 35 s, and the slowest payment 23.5 s.

A Byzantine peer can now hold an entry for 10 s and not 2, if it floods a validator that is far behind. We thought that reads would not wait for such a claim, and [they can](attacking-the-last-changes.md#a-third-round).

## The audit waited for each silent validator

The examiner saw that `lantern audit` took 50 s at third size, on an idle network, and would not finish at full size. It fetched sixteen chunks at a time, in order, so each validator that
fell silent stopped it for a whole timeout of 20 s. By that arithmetic 33 of them could hold it for eleven minutes, which is longer than a checkpoint lasts.

Asking a second validator after a second or two would have been one more timer, and on a slow link it would have multiplied the download. The audit now asks `f + 16` validators at once. When it has asked for all of
the next 128 chunks, it asks others for those that are still missing. So it waits for no timeout. The price is a faster link: the auditor needs about 3 MB a second with 100 validators, where it needed 1.
