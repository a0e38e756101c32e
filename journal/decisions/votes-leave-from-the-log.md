# Votes leave from the log's thread

> 2027-01-10, `6b8a55a2`. **Partly holds.** The change is `2e467ad2`. It gained a tenth on one machine, and nothing that showed at full size.

## The problem

At full size the rules' thread took 2.1 µs a transfer, and a quorum needs the slowest machine's vote. A batch there has only about 250 transfers, so what each batch costs matters as much as what each transfer does.
This follows [a thinner rules' thread](a-thinner-rules-thread.md).

## Why a vote may leave without the rules

The rules still decide the vote, lock and log. What they hand over is a `Pending<Consent>`: the header and the shortfalls, with the key, and no way to sign anything else.

- **Nothing that is signed can change meanwhile.** A vote signs the network's id, the genesis's epoch, the header and the shortfalls.
- **It opens on the same condition:** every record before the vote is durable. `Pending::release_at` takes the very number that `Input::Synced` carries. With an anchor it never opens, and the rules keep such votes.
- **In 0.3.0 the rules never looked at a held vote again.** `Synced` released it whatever had happened since. Only a reload dropped it.
- **A reload still drops it,** but for a vote whose sync ends first. That vote was decided while the validator could vote, and its locks are durable. A quicker disk and a slower link would have had the same effect before.
- **A pause drops it.** We first let a resumed snapshot send the votes that it held, and wrote that the other copy has those locks too, unless it has booted since. That was false: a copy that is killed before the sync restarts in the same life without them.
  That is [Z7480](../bugs/Z7480-a-snapshot-sends-a-held-vote.md), which 0.3.0 has too. A vote that has waited long enough for a pause now goes back to the rules.

The model needs no change: its vote is locked, synced and spoken in one step, and its flaw `VoteBeforeSync` covers the gate. The simulator's driver takes votes as the real one does.
The planted bugs are `the-logs-thread-sends-a-vote-one-record-early` and `the-logs-thread-needs-no-anchor`.
The simulator's first 1,000 seeds miss the first of those, which needs a crash between two syncs that end one record apart. So each has a unit test.

## What each change gains

All figures are from `solo --committee 100`, at 150,000 a second with 300 reads and 1% of senders crashing, on three cores of a shared Zen 5 with IFMA. The builds had no LTO, which makes this thread about a quarter dearer. They differ only in this change.

These are samples of the rules' thread in four seconds, with 40 million wallets and the same seed. Voting and settling had 6,709 before and 6,452 after, so about 4% of each fall is the machine's mood.

| Change | Where it shows | Before | After | Gain, of the thread |
|---|---|---|---|---|
| The log's thread signs | Signing | 1,065 | 526 | 3.1% |
| It sends the vote | Encoding answers, and waking a socket's thread | 1,187 | 690 | 2.9% |
| `Synced` waits for the next batch | Sleeping | 714 | 534 | 1.0% |
| A stopwatch reads the thread's clock every 4 ms, and after long work | The stopwatch | 284 | 76 | 1.2% |
| Queues and callers hash with aHash, and free work is not charged | The queues | 747 | 640 | 0.6% |
| Counters are found once | Metrics | 112 | 38 | 0.4% |
| | **All samples** | 17,290 | 15,279 | |

The order of ticks saves no processor time, and was not timed by itself. Whole runs took turns, with new seeds:

| The rules' µs for a transfer | Before | After |
|---|---|---|
| 40 million wallets | 2.13; 2.05; 2.14; 2.12 | 1.99; 1.77; 2.03; 2.06 |
| The same, with uniform traffic | 2.30 | 1.94 |
| The same, with no reads | 1.91 | 1.67 |
| 3,000 a second | 73 | 62 |
| 4 million wallets, and three quarters of the rules' core stolen | 1.54; 1.79; 1.61 | 1.43; 1.46; 1.47 |
| In those, the median confirmation, in ms | 65; 176; 92 | 62; 63; 55 |
| And p99 | 295; 1,065; 377 | 279; 307; 332 |

So the gain here is about a tenth, and **the aim of 1.0 µs is missed.** The work is moved and not saved: the log's thread went from 5% of a core to 7%.
In those last runs a read's median was 819; 1,491; 1,024 ms before, and 934; 926; 1,081 after. A pause may now pass for 4 ms of a caller's work, where it was 0.1.
With 93% stolen, batches are full and nothing was gained: both builds carried about 40,000 a second.

**At full size no gain showed.** One run with 33 dark took 2.14 µs, where 0.3.0 had taken 2.1 to 2.2 on another cluster. On one of its validators, gateways' messages were 53% of the thread, and ticks and other work of its own 31%.

## Wrong guesses, and what was not built

| Guess | Finding |
|---|---|
| A checkpoint's cut stalls this thread | In two runs of 50 s with 40 million wallets, 0.3.0 made three checkpoints. The first run had no step over 32 ms, and three over 16. In the second, no function stood out by 3 ms in any tenth of a second, and the thread's time for each second stayed within 370 to 470 ms |
| The ledger is not in huge pages | 99.4% of the process is |
| Spread the rows' prefetches among the work, to hide them | In a C loop, two rows added 23 ns in bursts for 32 transfers, 30 for eight, 48 for two and 65 for one. Bursts stay |
| Much of the time is in the kernel | With LTO, wake-ups, sleeps and the stopwatch were an eighth of the thread |
| Allocation | It is 5%, and no caller has over 0.4 |

## What stands in the way

After the change, the thread's samples are:

| Part | % | Why it stays |
|---|---|---|
| Reads, pushes and polls, with their signatures and answers | 33 | [Z5501](../bugs/Z5501-half-the-rules-thread-does-other-work.md) |
| Settling | 18 | Locks are 4, and the history 2. No other function has over 1.5 |
| Voting | 12 | Locks are 5 |
| Prefetching rows | 12 | A row takes about 45 ns here, and 12 in the C loop, whose page tables stay in the cache. To skip the recipient's at the vote would need the core to trust another thread |
| Waking the log's thread, and sleeping | 7 | Once for each batch |
| The queues | 4 | |
| Finishing | 4 | |
| The rest | 10 | Nothing in it has over 1 |

Voting, settling and their rows are two fifths of the thread. A thread that is full pays less for cold caches: with LTO, no reads and 85% stolen, 0.3.0 took 0.94 µs. To go well below that, the ledger and its locks must be split among threads.
