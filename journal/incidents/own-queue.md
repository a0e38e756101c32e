# Fetching what was in our own queue

> 2027-01-01, `d31bb05`. **Partly holds.** A validator still waits for its own queue before it fetches. The gateway's leeway and marked copies went
> with [one queue](../decisions/one-queue.md), and BBR [no longer pauses](../decisions/links-that-lose-packets.md).

## The problem
With [the links](../decisions/links.md) and [the gateway](backlogs.md) mended, 33 dark gave a p99 of 1.2 s at full size, where it had been 11. The next run,
with 33 slow, **collapsed**: p99 was 37 s, and P5 was broken. A smaller committee had failed in the same way, and we had put that down to its
network. That may have been wrong too.

One machine lost 28% of its time to other tenants, and its validator was needed for every quorum. These are its counters, for each two seconds:

| Seconds into the load | 2 | 6 | 10 | 15 | 21 | 27 |
|---|---|---|---|---|---|---|
| Settled, thousands. 300 were due | 254 | 164 | 262 | 140 | 190 | 186 |
| Received from gateways, MB | 60 | 70 | 90 | 88 | 79 | 67 |
| Received from peers, MB | 4 | 27 | 52 | 92 | 115 | 111 |
| The rules' time on gateways' messages, % | 35 | 67 | 70 | 51 | 44 | 50 |
| … on peers' messages and on its own chores, % | 5 | 28 | 22 | 41 | 45 | 37 |

Once its queue was a second long, its peers listed entries whose certificates it had received and not yet read. So it fetched them, and judged
their outlines against a cold ledger. [Fair queueing](../decisions/fair-queues.md) gave that work its share, which made the queue longer. Meanwhile wallets
that had waited a second tried another gateway, and two sounder machines were drawn in. We had listed this fetching under "not done", and
dismissed it on the strength of one stall with four validators.

## Making it happen on one machine
Seven validators, two of them slow, took 80,000 a second from eight gateways, with a batch every 80 ms. One honest validator's rules' thread was
pinned to a core beside a busy loop, and given a niceness that set its share. Then another was frozen for two seconds.

    lantern-lab bench --validators 7 --faulty 2:slow --gateways 8 --wallets 4000000 --rate 80000 --seconds 22 \
        --crash-rate 0.01 --stall-at 6

How long it then took until a second's p99 was under a second again:

| Batches every | Niceness | Before | After | Machine |
|---|---|---|---|---|
| 15 ms | 5 | never | 4 s, with the first change alone | busy |
| 80 ms | 5 | 4 s | 3 s | busy |
| 80 ms | 6 | never | 3 s | busy |
| 80 ms | 6, alternating | 4, 13 and 3 s | 4, 7 and 3 s | quiet |
| 80 ms | 7 | never | never; 7 s if wallets mark their copies | busy |

At niceness 6 that thread is about three quarters busy before the stall, and at 7 about nine tenths. So the changes move the edge, by less than the
machine's noise does.

## What changed
- **A validator knows how far it is *behind*:** the time for which the median gateway's messages wait for the rules. An entry is fetched, and a lock is
  overdue, that much later. It is the median so that a few gateways cannot set it, and at most 3 s so that all of them cannot stop it catching up.
- **A batch's later certificates skip what it has settled.** In a backlog there were up to three for each batch, and each cost a pass over all its accounts.
  The bitmap that outlines are judged by already existed. Settling now fills it, so judging is nearly free too.
- **Working memory is touched at the start.** In the first run on fresh machines, one machine's rules were saturated for the first four seconds, and not
  afterwards. We guess that the host was supplying new pages. The first ten seconds of load used to add 570 MiB, and now add 100. The peak is the same.

## What failed
- **Refusing sooner.** A gateway lets a quorum take three times its target while half of the committee is prompt, which is long enough for wallets to
  try twice. We took that leeway out, expecting shorter waits and no duplicates. It was worse: 345,000 payments were waiting after 20 s against 182,000,
  probably since refusals break batches into small ones. With batches every 80 ms, at niceness 7, it recovered in one run of two.
- **Waiting four times as long to fetch.** That stopped all fetching at niceness 7, and saved nothing: each transfer was arriving two or three times.
- **CUBIC in place of BBR.** `ss` confirmed what we had guessed: every ten seconds each BBR link holds itself to four packets for a moment, and among
  67 links one nearly always is. With CUBIC at full size, a quiet second's p99 in Europe was 420 to 550 ms, against 520 to 900. But its first ten seconds
  were worse, and so were its spells after lost packets: p99 was 1,344 ms over the run, against 1,196. One run each, and in CUBIC's
  the load was still signing at the start, which we learnt only later. We kept BBR, as the internet loses more packets than this network did.
- **Looking for one hot spot.** The rules cost 3.3 µs a transfer on the slowest machines, and 1.1 on ours. No line had more than 9% of that.

## At full size
The run that had collapsed was repeated on the new code, for two minutes, on other machines. Three times a machine fell behind, and each time the network
recovered within six seconds. p99 was 999.5 ms. One run cannot show that the changes did that. Touching the memory did not cure the cold start.

Then [33 were killed beside a validator that was already 1.7 s behind](../runs/first-runs-on-many-machines.md#why-x6-collapsed), and it collapsed again. That validator still took
half as many bytes from peers as from gateways. We think that its true backlog was longer than it knew: it measures only what it has read, and a full
connection leaves the rest in the kernel and at the gateway.

## What is left
The second of these [has been done](overload.md#a-validator-that-every-quorum-needs), and *behind* is now called a validator's *queue*.

- Measure *behind* from a batch's time of issue, or take a full connection as a sign that it is more.
- Let a gateway tell a needed validator that is overloaded from a slow link, by asking it, and then keep waits under a second.
- Run the rules on more than one thread. On the slowest machines that thread is half busy at the normal load, and so has no room for twice as much.

A needed validator must still have room for the duplicates that impatient wallets make. One that is nine tenths busy does not recover from a stall while
the load lasts, unless wallets mark their copies, as our SDKs do. A signer that is over 2 s behind can [miss a cut](hostile-review.md).
