# Z4500: Late polls of the feed read the disk, and merchants fell 15 s behind

> 2027-01-10, `9e631e92`. Rank 2. **Fixed.**

**Found by** a model, while it timed the tap.

**How it showed.** `lantern-lab bench --wan --validators 16 --faulty 5:dark --gateways 8 --wallets 200000 --rate 3000 --crash-rate 0.01 --sdk-wallets 60 --seconds 20` fills 12 cores. Payers' p99 stayed under 450 ms, and in four runs of five merchants' was 14 to 17 s. Lookup threads waited for a core 25 times as long as they ran.

**Cause.** A poll took its entries from memory only if they were among the last 2,048 steps of the undo log. A gateway may send 100 batches a second, each transfer that was parked is a step too, and most validators are polled every 2 s. So a poll that was a little late read and hashed its entries from the disk, on threads that give way, and the next was later still. This was read in the code, and the disk's reads were not counted.

**Fix.** The undo log indexes all its entries by their records. In three runs, merchants' p99 was then 590 to 639 ms. That build also had [the prompter feed](../decisions/a-prompt-feed.md), of which a draft without this fix had fallen behind too.

**The first fix hid payments.** It also indexed repeats, which are not logged, and bear the index of the next record. A poll was then given the repeat in that record's place, with no gap. The simulator's seeds 156 and 190 showed it, after the change had been merged without them. Only logged entries are indexed now.

**Test.** `a_page_is_at_hand_however_many_entries_have_come_since`, in `validator-rules/src/replica/undo.rs`.

**What is left.** A poll that is later than the undo log is long still reads the disk.
