# Z7550: At full size, syncs stall in runs with a checkpoint

> 2027-01-10, `be6311f2`. Rank 2. **Open.**

**Found by** a model, that [measured 0.4.0 at full size](../runs/full-size-0.4.0.md). We do not know whether 0.3.0 has it, since its runs were too short.

**How it showed.** Under attack (seed 9205) no receipt came in second 43, and few from 63 to 68. The last voters' syncs then took 0.8 to 1.5 s. Each backlog took over 15 s to drain, and p99 was 7.1 s. With 33 dark (seed 9208), two validators' syncs raised the p99 of second 81 to 975 ms.

**The cause is a guess.** The log is due for a checkpoint about every 40 s at this rate. Every validator then writes about 1.6 GB at once, to the disk that its votes need, and here those disks were virtual, on shared hosts.
Against that, a run at 300,000 a second made a checkpoint with no stall, and another run had a slow sync in its second second. We kept no record of the disks, or of when each checkpoint was written.

**No fix was tried.** Record each disk's latency beside the checkpoint's writes, and if they go together, pace those writes by the log's last syncs.

**Test.** `scripts/many-machines` with `--set-up hostile --seconds 85`, by hand. None in CI shows it.
