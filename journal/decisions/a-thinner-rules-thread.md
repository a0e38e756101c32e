# A thinner rules' thread

> 2027-01-10, `daee57ca`. **Partly holds.** The aim of 0.3 µs a transfer was missed. At a million a second it took 0.58, and 0.8 on a busier day with the new reads. Reads of busy shops still stall it.

This follows [a lock in one line](a-lock-in-one-line.md). [The machine's own stalls](fresh-memory.md) are apart. Figures are from a shared Zen 5 at a load average of 60 to 130, with 40 million accounts.

## Why it matters at the everyday load

At full size and 150,000 a second the thread was 37% busy, and the last voter was nearly always a machine that lost 26 to 45% to steal. There that one thread is nearly full, and batches waited 75 ms for it.
So what it spends on each batch and each message counts as much as what it spends on each transfer.

## Stalls

We timed each input in `solo`, and listed those over 3 ms.

| Stall | Cause | Cure |
|---|---|---|
| 38 and 34 ms at each checkpoint, at 400,000 and 500,000 a second, on every validator at once | It logged every open lock again, though nearly all had records that were kept | A pinned batch knows its record. Only older ones, and copied locks, are logged again (`7ba36405`) |
| 5 to 8 ms, ten times a second | A read's pass over all recent locks | An index by recipient came with the new reads. It does not help with a busy shop: see below |
| 100 to 850 ms, while certificates were seconds late | Each account that was read could make 2,048 locks overdue in a period, though 2,048 in all can be finished. That was a fifth of the thread, and passes then went over those too | The accounts share one period's budget. In like runs handing over fell from 22% of the thread to 8%, and with the new index the longest tick from 249 ms to 119 |
| 5 to 10 ms, as the load rises or falls | The table of locks doubles or halves | None |

## Each batch

With batches 10 ms apart, a profile with call stacks showed two costs that flat ones had spread over the hashes' names (`73ce1fc3`).

| Share of the thread | Cause | Cure |
|---|---|---|
| 15% | Under half of a batch was new, since busy senders' runs are repeated. The new part was logged as a batch of its own, with a Merkle tree | It is logged as a list of locks, a record that replay knew already |
| 12% | Each of 99 peers lists each entry. We hashed every listing, and looked it up in a large table | The feed finds its newest listings by their roots |

They took the thread from 2.75 and 2.76 µs a transfer to 2.50 and 2.57, in turn. That is less than the shares promised, and we did not find out why. **One more batch costs a validator 0.68 ms, where it was 1.6.** That was measured before `73ce1fc3`, and most of the gain is [the verifier's](own-verifier.md).
Verifying is 0.31 of it, the rules 0.17, the log 0.08 and the sockets 0.07. From 25 ms apart to 10, twelve gateways cost 12.4 and 12.2 µs a transfer, against 8.9 and 9.2.

A stopwatch now reads the thread's clock at most every 100 µs. Its readings were 3.7% of the thread in one profile and 2.6% in a later one, at another mix of messages.

## Each transfer

Whole runs varied by a third, and hid a gain of 3%. So a scratch loop ran the real core with 1,040 transfers a batch, a cooled cache and 200 batches open, and **changed variant at every batch.** Its medians then agreed within 1%.

| Variant, ns a transfer | Before | After | Kept |
|---|---|---|---|
| Prefetch a lock's second bucket too | 347 | 337 | Yes. We first tried it in `solo`, saw nothing, and removed it (`e7eaebd7`, with aligned rows) |
| No second prefetch before locking | 347 | 346 | Yes, since it is less code |
| Permits by multiply-shift, in place of SipHash | 35 | 12 | Yes (`7a5a2688`) |
| Real loads in place of prefetches: rows; locks | 347 | 363; 380 | |
| Prefetch a group ahead; one prefetch for each row | 347 | 356; 346 | |
| File the history 32 or 1,024 at a time; in one loop | 28 | 31; 24 | |
| A sixth as many open locks | 306 | 306 | So a smaller table would gain nothing |
| Another thread prefetches the rows first (in C) | 112 | 100 | |

A permit needs no pseudorandom function, since nobody sees one. A strongly universal hash gives the same 2⁻⁶³, with a proof. So moving permits to another thread would now gain 12 ns, and the core would have to trust it.

## What stands in the way

Leaving each part out of that loop gave its cost, before the new permits:

| Part | ns | Why it stays |
|---|---|---|
| Locks | 100 | Instructions, not misses: about a quarter is hashing. A lock in its account's row would end it, but the row has no spare bit, and every user of locks would need the ledger |
| The sender's row twice, and the recipient's, with all checks | 115 | A row costs 20 to 30 ns even in a bare loop with a cooled cache. The published floor of 30 ns for all three ran with its page tables in the cache |
| The recipient's row at the vote | 32 | The index's tag is no proof that an account exists, and reads rely on that check |
| History | 28 | Repeated runs ask for slots that have just settled |
| Permits | 35, now 12 | |

That is about 290 ns with no message, read or wake-up. Signing is 16 µs a batch. It cannot be done ahead, since a vote names what it refuses. Votes cannot pass certificates either: a busy sender's next run begins where its last certificate ended.

On four cores `solo` settled 961,000 of a million a second over 12 s, at 3.66 µs in all and 0.58 for the rules, with an own p99 of 574 ms. So the aims of 2.5 µs and 50 ms were missed. Verifying was 2.5 of it.
On eight, with the new reads, it **settled 996,000 a second for a minute, across two checkpoints,** at 4.57 µs and 0.85, with an own p99 of 190 ms and 11 GiB. Its store was in memory, and the lab had 16 cores.
With five the lab fell behind, and that run collapsed. Two million was not tried: this thread would not carry it.

In that minute the only steps over 38 ms were ticks, of up to 63, and ticks were 15% of the thread. The lab's 32 shops get 30% of payments and are read all the time, so each of those locks is listed, swept and waited for.
Prefetching took the index from 60 ns a transfer to 15, and the sweep from 23 to 9. But ticks stayed at 15%, and the thread went only from 0.82 and 0.82 µs to 0.83 and 0.79.
**That is the next stall to remove.** A read of a busy account should wait for whole batches, and not list their locks.

A validator held 4.4 GiB at rest with 40 million accounts, beside the 1 that it keeps ready. That is 118 bytes an account, of which 64 are the row and 34 the directory. So 400 million would take about 45 GiB. We did not run that.

The least default disk budget, 17 GiB, leaves 10.9 GB for the log, which is about 55 s at a million a second. From one cut until the next is adopted takes 47 to 56 s. **So that rate needs a budget of 24 GiB or more.** This is arithmetic.
