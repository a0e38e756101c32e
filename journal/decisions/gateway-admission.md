# What a gateway admits

> 2027-01-01, `9bd8c74`. **Superseded.** Its rules for overload were replaced by [one queue](one-queue.md). A client's debt for refused transfers, and
> the slow lane for forgers, remain.

Real figures here come from a 32-core machine that other work held at a load of 70 to 500. Each is one run.

## Overload

The usual signal, latency against its recent minimum, cannot work here. When 33 validators go dark the time to a
quorum goes from 90 to 250 ms with no overload at all. So the gateway has an absolute target, 750 ms. While batches
are later than that, it admits as many transfers as it confirmed in the last 750 ms. The price: a network whose plain
round trip exceeds the target is throttled, until the operator raises `target_ms`. The rule has since learnt to tell
[a stall, or one slow link](../incidents/backlogs.md), from overload.

In virtual time, at three times a capacity of 2,500 a second, goodput stayed at 2,494 with a p99 of 810 ms, and p99
was 106 ms within five seconds of the end. The onset is the weak part: the window starts wide, and p99 was 2.7 s over
the first four seconds.

On real processes, four validators were pinned to one core and offered 60,000 a second. In the first run the window
went from its floor back to its ceiling within two seconds; the likely cause was that the lull after shrinking looked
like the end of the overload. Now it outgrows what finishes only after three calm seconds. In the second run the
gateway confirmed about 33,000 a second, which is what one core gives at the 7.8 µs that each validator spent, in
231 MiB. Admitted transfers had a median within 850 ms and a p99 within 2 s. That was 1.8 times capacity, not three.

## Floods

`lantern-lab requests --rate 1000` beside a flood, four validators, the honest payments' p99. Those floods have since
given way to `bench --abuse`, which also floods the validators.

| Flood | p99 |
|---|---|
| 200,000 a second, one in 1,000 forged | 33 ms |
| quorum reads, 256 at a time | 45 ms |
| 17,000 idle connections | 61 ms |
| 200,000 a second unfunded, first try | 737 ms |
| the same, now | 54 ms |

The first rule against unfunded transfers barred a client once it had wasted enough. But waste shows a round trip
late, and each time that the bar lifted, the client could fill the whole window again. The virtual-time test, with a slower
and shorter flood, had passed. Now what a client may hold grows with what it has had confirmed, and starts small after a
debt.

Barring a forger's address outright was rejected, since it would bar everyone behind the same NAT. A forger goes to a
slow lane instead, where a true transfer still gets through.

## Cost

| Path | Rate | The gateway's CPU for each transfer | p99 |
|---|---|---|---|
| stream, 4 validators, load 70 | 50,000 a second | 9.4 µs | 803 ms |
| one request each, 4 validators, load 110 to 500 | 20,000 a second | 49 to 55 µs | 1.3 to 1.8 s (three runs) |

All were confirmed. The second row misses the one-second target on that machine; a quiet one has not been tried, and
neither has a gateway with 100 links at these rates.

## Schemathesis

It passed at first, but only because it could not make an address with a right checksum, so nearly every request was
refused. Given one example address, it found that a page of undecided transfers could be asked for after a sequence
of 2^63, which validators then signed. Such sequences are now refused. That broke the Rust wallet, which
named the slot before its first by the sequence 2^64 − 1: frozen at sequence zero, it said "no gateway gave an answer" and
showed no proof. The first run of all the tests together caught it.
