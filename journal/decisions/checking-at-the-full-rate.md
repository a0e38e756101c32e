# Checking one record at the full rate

> 2027-01-01, `6d17e6e`. **Holds.**

`lantern-lab bench` stalled near 150,000 payments a second. Its checker had one thread, and took about 12 µs for each payment, where
there are 6.7. All figures here are from a shared machine.

| Option | Why not |
|---|---|
| Hash receipts on other threads | That was about a quarter of the time. The rest is the books. |
| Quicker tables for the books | No single cost stood out, and it meant rewriting the code that we trust to judge. |
| Several shards in one process | A shard knows only its own senders' credits, so a read of an ordinary account has no upper bound. That checks less. |

We split the senders among threads that all see the same events in the same order. A read's bounds are sums over transfers, so each
thread gives its part as things stood at that event, and the total is just what one checker would have had. Each test that judges a
hand-written run now also has teams of two, three and seven judge it, and demands the same counts of evidence and violations.

Each thread keeps the credits of everyone its senders paid, which would have multiplied the largest table. So an account's three sums
are kept as one while they are equal.

Seven threads checked a made-up record of 102 million payments among 40 million wallets in 147 s, and 8.7 GiB. Tables stall while they
grow. At 150,000 a second, the worst stall would have left the checker 1.7 s behind, and its queue holds 13 s.

**The next limit was the signer.** On 14 cores the first real run held the rate for a minute, and then fell to 115,000 a second. Seven
threads shared each chunk of 1,024 and waited for the slowest, on cores that they shared with the network. Now each signs a chunk of its own.
The second run, with no reads added, confirmed all 15 million payments of 100 s with a p99 of 336 ms. One of its four validators lied in its feed and one was
away for 40 s. The lab took 39 µs a payment. One driver was enough.
