# Installing without a pause

> 2027-01-01, `dc41bb2`. **Holds.** What it calls sifting is now `reconcile`.

## The problem
A validator that installed a checkpoint of 40 million accounts cast no vote for 13 to 30 seconds. With only a quorum alive, that
stops every payment. Two ledgers do not fit in 6 GiB, so it dropped the old one and started again from its disk.

We assumed that loading the accounts took the time. The logs said 1.4 s. The rest was replaying its whole old log, nearly all of
which the checkpoint held, and then rejoining, which means catching up with a quorum.

## Options
- **Merge the checkpoint into the live ledger, a shard at a time.** No pause at all. But a debit and its credit are in different
  shards, so the supply would be wrong meanwhile, and reads and cuts would have to wait after all.
- **Load the checkpoint, vote at once, and replay afterwards.** A slot that settled after the checkpoint would look open, and its
  lock is gone. That is a second signature for one slot.
- **Keep each account's sequence in the checkpoint, to test the log against.** Half a gigabyte.
- **Sift.** Chosen. Compare the checkpoint with copies of the ledger's shards, on another thread, and keep only the accounts that have
  gone beyond it. Then read the log as far as the first of their newer transfers. A reload replays from there.

The comparison also shows whether the ledger lacks anything. A validator that only missed some checkpoints lacks nothing, so it moves
its base and is never reloaded, and its feed has no gap. In 12,000 simulated seeds, that was 4,729 of 7,810 fetches that ended.

A reload no longer rejoins. Rejoining is there to find out an old disk, and this one never left the process's hands.

With 40 million wallets, at 30,000 to 40,000 a second on a crowded machine, three reloads stopped votes for 3.0, 3.8 and 5.5 s. About two
seconds of each was the accounts. So the pause is shorter, and **not gone**, for a validator that really lacks the checkpoint. Such a one could vote on
little before it anyway. The price is that an install takes longer, by a pass over the ledger and one over the log.

## Second installs
We found two causes by reading, after seeing validators install twice.

- A peer served its feed only to a follower that had its *newest* checkpoint, or a cursor into the last stretch. A validator that had
  just installed has an old cursor. So any checkpoint that was made during an install forced another. A feed now remembers where each
  of its last four checkpoints ends, as far as its log reaches, and starts a follower at the one that it holds.
- A recovering validator begins to fetch if even one peer claims to have pruned. The fetch went on after the feeds had caught it up,
  and ended in a reload. That fits the wiped validator that installed "soon after". It now ends with no reload.

With a budget so small that peers keep no log from before their newest checkpoint, a second install can still be needed.

## Do our own writes stall the log?
One 30-minute run had a stretch with a p99 of 3.5 s, and we had blamed a shared disk without looking. A script appended 120 KB and
synced it every 5 ms, as the log does, on our test machine's ext4, which has no journal. Each case ran twice.

| Beside it | Slowest sync, ms |
|---|---|
| Nothing | 12, 3 |
| A state: 1,220 blobs, each synced as it is written | 3, 3 |
| Unlinking those | 2, 5 |
| Unlinking old segments, some 200 MB at once | 9, 6 |
| Another program writes 2 GB, and syncs once | 364, 410 |

A real validator at the full rate made six checkpoints in four minutes, and none of its 55,390 syncs took 128 ms. So we paced nothing.
A neighbour can cause stalls of the size that we saw. That does not prove that one did, and a file system with a journal may differ.

## Why taking the final states was slow
It was not the validator. The lab hashed 40 million addresses on one thread, which with the rest of its reading took 10 s here, after
waiting 5 s for open locks. It does that again if anything settles meanwhile. It now hashes on every core, and says how long each step
took: three ledgers were read in 4.8 s. We did not reproduce the 40 s, which was on slower machines.
