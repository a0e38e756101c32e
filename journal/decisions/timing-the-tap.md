# Timing the tap

> 2027-01-09, `4539feff`. **Holds.**

**The problem.** The lab timed a transfer that was already signed. A shipped wallet first makes a quorum read, and syncs its outbox, so payers wait longer than any figure said.
And in [the full-size runs of 0.2.0](../runs/full-size-0.2.0.md), a collapsed feed, a stolen second and a lost gateway's state each hid behind a mean or a null.

**The options for `tap_ms`.**

| Option | Why not |
|---|---|
| Make every SDK payer a `Wallet` | Each needs a folder and an earlier payment. It would also change the load of older tests, and what `sdk_confirm_ms` means |
| Give a `Wallet` the lab's key, as an outside signer | That takes another path through the outbox than users' wallets do |
| Keep each wallet open | It would keep its connections and its memory, which an app that is opened to pay does not |

So up to 16 wallets in each shard get new phrases, are funded, pay once, and are then opened anew for a tap every 4 s. A tap is timed from when it was due.
That adds at most four payments a second to a shard, and keeps 16 more wallets out of the generated traffic. So a p99 needs a long run, or many shards.

**A first run** had four validators on the emulated wide area, 500 transfers a second for 10 s, a debug build and a busy machine. It shows the gap, and no more:

| Until | Payments | Median, ms |
|---|---|---|
| The payer has verified a transfer that was already signed | 100 | 209 |
| Its merchant has | 100 | 295 |
| The merchant has verified a tap | 20 | 549 |

**The other sights.** A confirmed payment that its merchant never sees is now a violation. Each machine gives its worst second of steal, and each second names the busiest rules' thread, with its page faults.

**Not done.** That thread's instructions are not counted, since the machine at hand had no such counter to test with. A guest does not see the faults that its host handles, so low counts would not clear the host's paging.
