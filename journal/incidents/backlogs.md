# Backlogs that feed themselves

> 2027-01-01, `724e874`. **Superseded.** The gateway's rules here were replaced by [one queue](../decisions/one-queue.md). Only the fourth change, to
> when a lock is overdue, is as described.

## The problem
At full size with a bare quorum, a validator that stalled for a second or two left a backlog that took tens of seconds to clear, on
machines that were a third idle. Four real validators showed the same. With one dark and one frozen for 2 s, a network that had carried
85,000 a second confirmed about 73,000 for the rest of the run, while its wallets sent 3.7 million transfers again.
[The figures](../runs/runs-on-one-machine.md#a-stall-with-a-bare-quorum) are with the others.

The rule that we wanted: a payment costs no more when the network is behind. Seven things broke it. The first five were found by
reading and changed together, so we cannot say what each was worth.

## What made more work

1. **A slow batch was taken for a lost one.** After 1.5 s, or after one validator shed it, its transfers went into a new batch for
   everyone. Links keep their order, so that queued behind the first. Now the gateway waits 4.5 s. The same batch goes again only
   to a validator that shed it, or that has answered a status poll sent a second after it.
2. **A stall shrank the window.** Nothing is confirmed in a stall, so the window fell to its floor just when it should have held the
   backlog. Refusals then broke hot senders' runs apart. Now lateness is overload only if transfers come half as fast again as the best
   recent second confirmed them, or if it lasts 5 s.
3. **Those broken runs counted as waste.** A thousand too many barred a client that had just paid for tens of thousands. Waste now
   cancels what was earned before it becomes debt, and earnings outlast a stall.
4. **Every lock became overdue.** Patience followed the time to a certificate, and in a stall none comes. So after 700 ms each validator
   indexed the whole backlog and began to hand it over. Patience now also follows the mean age of the young locks.
5. **Wallets hedged.** The Rust SDK asks one more gateway every 400 ms. A wallet cannot tell a slow gateway from slow validators, but
   the second gateway can. So a hedge says that it is a *copy*, and is refused where batches are slow too. A budget for retries would
   not help, since each wallet has only one payment. On one machine we could show no gain from this.
6. **A liar's prompt reply undid the first fix.** It completed a quorum of *replies*, after which the gateway waits only a round trip and a
   half. In virtual time, 17,850 transfers were batched 27,812 times, and the backlog never drained. Now that does not count while a
   quarter of the batch still depends on others, and they are batched 17,850 times. Beside a liar that refuses at random it was 17,901,
   and 21,566 if it refused every fourth run. With [appeals](../decisions/appeals.md), both are 17,850.
7. **The window shrank for delays that were not its own.** This showed only at full size, after the first five were in. If one needed
   link takes 1.5 s whatever we send, then "what was confirmed in 750 ms" halves the window for ever. In virtual time, 14,564 of 40,000
   were confirmed in ten seconds. Now, while half of the committee is prompt, a quorum may take three times the target, and none is refused.
   The price: if a needed validator really cannot keep up, admitted payments wait 2.5 s rather than 0.8, and goodput is 94% rather than 100%.

## Wrong turns
- One clock for all of a batch's resends. The first validator to answer a poll reset it for the others. An old test caught that.
- For the sixth, we first trusted any later batch's certificate as proof that there was no stall. A liar can help to certify some
  batches and not others: 23,817 were batched.
- The mean age at first counted a resent lock each time, and took a thousand transfers that were stuck together for a backlog. Review
  found both. One earlier stuck transfer can still stretch such a crowd's wait to about three times the gap between them.
- The lab's wallets at first sent copies by default, which made every fault run lighter. [That was undone.](../replaced-tests.md)

## Surges
We had blamed the gateways for taking the validators' cores. With the cores apart, the old code still kept only 65% of its best second,
at 15 µs a transfer against 9 or 10 afterwards. Our reading is that the window starts wide, so the first seconds' batches were shed and
issued again. Vouching arrived in the same hour, and we did not separate the two for surges.

## Not done
- **Wide-area delays on real processes.** Our test machine's kernel has no `netem`. They are tested in virtual time, and on many machines.
- **Followers** still fetch an entry whose certificate has waited over a second in their own queue. Peers' work stayed under 0.1 s a second in
  the one stall whose counters we read. [That brought down the next run at full size](own-queue.md), and is now mended.
- **Reads when senders crash** take 0.9 s at the median and 1.1 s at p99 (`reads-crash-c`). A read must wait for a stuck payment to that
  account, and queries share a batch with a hot merchant's. Less patience than 700 ms would help on one machine. Over a wide area it would
  make ordinary locks overdue, which is the fourth fault above.
