# Z72: One liar can stop the payments of a gateway whose links take over five seconds

> 2027-01-02, `7a62f61`. **Partly fixed.**

## How it showed

[The list of promises](../../docs/promise-list.md) marks it as W4: the design needs batches to arrive within W, and P5 has no such condition. An independent reviewer found that it was not among the known issues, and wrote the test.

## The cause

Any validator may ask its peers for a [fence](../../docs/design.md#recovery) that is Δ + W old, which is 5 s by default, and as often as it likes. They then refused every older batch. So a batch that took
longer than that to arrive got no vote, though without the liar it would. Nothing is lost, and no answer is wrong.

## The fix

A validator notes the age of each batch that is slower than Δ + W, even if it refuses it. For the next 30 s it [puts off any fence](../../crates/core/src/validator/rejoin.rs) that would stop a batch a quarter slower than that, by 10 s at most.
So a liar can have the first slow batch refused, and not those that follow. That holds for any number of liars, and for anyone's batches.

The argument for safety is untouched. No lock is reported until the fence is raised, and a fence is only ever raised later than before.
But one that doubts its disk takes the word of other doubters if voters are slow to report, and this must not bring that about. So it waits up to 10 s longer while a peer says that its fence is too early.

## What is left

- **The first slow batch can be refused,** which costs its payments another try. Until it comes, nothing tells the liar's request from a real recovery's, so to spare it would slow every recovery.
- **So can every batch that takes over 15 s.** Anyone can send an old batch, so whatever is spared is also what anyone can add to a recovery. A network with such links can choose a larger W in its genesis.

## What it cost

While slow batches come, and for 30 s after, a recovery or a start after a reboot takes up to 10 s longer. That is so after an outage too, and anyone can bring it about. A liar can add as much to a reboot of the whole network.

## Tests

In `traps/standstills.rs`, `but_it_stops_no_second_try…` has a liar that fences eight times a second. `slow_batches_put_off_a_recovery…` holds the cost to 10 s, and `one_that_doubts_its_disk_waits_for_voters…` has seven validators, of which two reboot.
`a_liar_that_keeps_fencing…`, in `validator/abuse.rs`, has real processes, which refuse such a batch before the rules see it. Each fails with its part of the fix taken out.
Beyond CI's seeds, about 6,000 simulated worlds with and without reboots broke no promise. The slowest took 26 s to come right, and 19 s without the fix.
`nor_does_it_stop_one_that_took_six_seconds_to_arrive` and `nor_one_that_takes_twenty` are expected to fail.

## The independent attack

An independent reviewer went through the argument for safety again, with [Z8's fix](Z8-a-feed-in-doubt.md), and found it unchanged: a report still waits for its fence, and a doubter's margin over the slowest honest voter is the same 3 s.
A validator of `8fbde3f` never doubts its disk, so it has no wait to lengthen. That much is by reading.

In the simulator, a stranger put every fence off while no quorum was left without validators that had rebooted or lost their disks, with clocks up to 1.9 s apart.
Counting the 6 s of quarantine, all voted again after 27 s at worst, against 17 or 18 s without the stranger. `slow_batches_keep_no_payment_waiting_thirty_seconds…` holds that, and a payment, to 30 s.
**That leaves 3 s for a real process to start and for a gateway to try again,** which were not measured. Nobody can be kept out for longer, since the fence stands still and 15 s is the most that is spared.
