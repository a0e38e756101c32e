# Telling a torn tail from damage

> 2027-01-01, `ec085a0`. **Holds.** [Later tests](tests-that-can-see.md#syncs) also simulate power cuts.

## The problem
A record that was being written at a crash must be dropped. A record that was synced must never be dropped in silence,
because a vote may rest on it. On the disk the two look alike. We synced 200 records into raft-engine, fjall, RocksDB and
Commonware's journal, zeroed 4 KB in the middle, and reopened. By default each opened happily with half the records.

Guessing "damage" is not safe either. After a power cut that hits everyone, more than `f` validators would recover at once,
and none could finish.

## Options
The log needs a *watermark*: how many records were synced.

1. **In the segment, under the same sync.** One sync. But the disk may write the watermark's page before the data's, and then
   a power cut looks like damage. And losing the last segment loses its watermark too.
2. **In its own file, synced before each vote.** Exact, at two syncs for every vote.
3. **In its own file, written before each vote and synced within 250 ms.** Exact after any crash of the process. After a power
   cut it may be behind, which matters only if the disk then also loses records that it said were synced.

We took the third. We tried to time the second against it (600 appends of 110 KB, twice), and learnt nothing: on a busy shared
machine the medians were 0.9 and 3.8 ms for one sync, and 1.1 and 0.7 ms for two. So the choice rests on counting syncs, which
are what a cloud disk rations. The gap is listed in the operator's guide.

## What else had to be right
- After a failed sync, Linux may keep the pages and mark them clean. The next start would read them, sync nothing, and
  trust them. So a start writes again whatever lies above the watermark.
- A record's checksum covers its index. A full segment can then end in a plain table of offsets: a wrong offset finds a
  record that fails its checksum. An archive needs no offsets in memory, and opening scans one segment.
- Each blob is synced as it is written. A 2.56 GB state with one sync at its end had stalled an append for 226 ms, against
  4.7 ms when synced every 4 MiB.
- A missing blob of the *genesis* is not damage. Wiping the store for it would destroy good votes over a mistyped path.

The first version kept a "must recover" flag in the store. It went once an empty log came to mean recovery.

## How we know
`crates/store/tests/damage.rs` truncates at, flips each bit of, and zeroes from every byte of every file, and removes each
file: all are noticed. It also tears a commit at every byte: none is taken for damage. By hand, a validator stopped with the
right message on a full tmpfs and on an injected `EIO`, and voted again after a restart. These tests cut no real power.

## What the budget's test found
With a 2 MiB budget, validators stopped although checkpoints came every second or two. The rules kept the record of every batch
from the last 8 s, in case a certificate named it. A checkpoint now lets those go, and a late certificate is written with its batch.
