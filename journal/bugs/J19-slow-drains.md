# J19: A backlog sometimes drains more slowly than its scenario allows

> 2027-01-02, `41281c3`. **Open.**

## How it showed

These are the project's own figures, of older code. [On the final code](../runs/scenarios-on-the-final-code.md), one run each of `freeze`, `freeze-far-gateways` and `partition` missed too, at 89%, 78% and 88%, on a busy machine.
The second is lower than any earlier run of `freeze`. We did not find whether the fixes or the other load made it so.

| Run | Its limit | What was seen |
|---|---|---|
| [`freeze`](../runs/figures-on-one-machine-before-0.3.0.md#after-an-outage), in its five forms | A drain at 90% of capacity | 86% and 89%, in two runs of 24 |
| `partition` | The same | 63 to 122%, and under 90% in ten runs of 15 |
| [The surge](../runs/figures-on-one-machine-before-0.3.0.md#a-surge) | Goodput near its best second's | 80% in one run of three |
| [Links that lose 1% of packets](../runs/figures-before-0.3.0.md#on-an-ordinary-network) | The target, a p99 of 1 s | 1.9 s |

## The cause

It is only speed, as far as any run shows. None reports a wrong answer, and the slowest payment took 19.4 s, where P5 is checked at 30 s.

We played `partition` with the gateway's real rules in virtual time, where capacity is known exactly. With room for 10,000 a second, and a quarter of that offered, the first second after the outage brought 8,196 receipts and the next 9,859.
The first loses at least a round trip, here 160 ms, since no vote can come sooner. It loses more if the window has far to open: at 40,000 a second it brought 30,191, and the drain was 87%. A long backlog makes that up, and drained at 98%.
Every payment was confirmed, the slowest in 9.7 s. So the rules alone miss the limit when a backlog is short. That does not explain all of 63%. Real links must also be dialled again, and the capacity is measured only to about a quarter.

Part of the rest was [Z740](Z740-buried-by-hand-overs.md), [Z860](Z860-hand-overs-waited-for-a-link.md) and [the lab's own polls](Z701-unconfirmed-after-overload.md). Those made the slowest payments and reads.

With `f` validators dark, every batch needs every other link, so it waits for whichever has lost a packet. [Another transport](../decisions/links-that-lose-packets.md) missed the target at 1% too. The surge was not traced.

[The latest full-size runs](../runs/a-machine-for-each-validator.md) had no outage, so they say nothing of drains. A lasting overload can do worse than any of these: see [Z700](Z700-overload-halves-goodput.md).

## The latest runs

These are all that we ran, on 16 cores of a machine whose load average was 70 to 280. Each measured its own capacity. The limits are 16 s and 0.9.

| Scenario | Code | The slowest payment, s | A read's p99, s | Drained; capacity, thousands a second | Of capacity |
|---|---|---|---|---|---|
| `partition` | `995ceb6b` | **17.1** | 26.5 | 51; 57 | **0.89** |
| | With Z860's fix | 13.5 | 11.4 | 52; 68 | **0.76** |
| | And Z701's | 12.5, 12.4 | 12.6, 11.1 | 45; 72, and 60; 56 | **0.63,** 1.08 |
| | And the trial below | 11.9, 12.9 | 11.4, 12.1 | 57; 66, and 51; 61 | **0.85, 0.83** |
| `freeze` | With both fixes | 9.9 | 10.2 | 64; 65 | 0.98 |
| | And the trial | 10.1 | 10.5 | 61; 93 | **0.65** |

So only the drain still misses. After a partition its first two seconds bring about half to two thirds of capacity, and that capacity is itself measured loosely.

Before a gateway notices a cut, it may send 200 small batches, which validators work through afterwards. `de31bc79` sent few once none had got a quorum for a while.
The first two seconds then brought 82,000 and 58,000 receipts, against 53,000 and 77,000. That is no gain that shows, so it was not kept.

## The fix

Lost packets are mended by [coded datagrams](../decisions/coded-datagrams.md), in `9be55c77`. For the rest of the drain there is none, and the limits stay as they are.

**We tried a wider window:** four times as large at first, and growing eight times as fast. In virtual time the short backlog then drained at 83% and not 81%, and one at 40,000 a second at 91% and not 87%.
But six tests of fairness failed, among them `a_flood_from_a_few_addresses_starves_no_honest_payment`. What is out for votes can no longer give way to an honest payment. So it was not kept.

No window can bring the short backlog to 90%. It is judged by one second, of which the first 160 ms bring no vote, so the most is 84%. Nothing was tried for the surge.

## What it cost

Nothing.

## Tests

In `crates/gateway-rules/tests/gateway/draining.rs`, `a_short_backlog_drains_at_nine_tenths_of_capacity` is expected to fail, at the scenarios' limit of 90%. Its load is 15% of capacity. A long backlog passes beside it.

For lost packets, see `random_losses_cost_no_round_trip_and_a_third_more_bytes` in `crates/net/src/coding/tests.rs`.

**What is left.** After an outage, a backlog may drain at only 63% of capacity, where the scenarios ask for 90%. That figure is from one busy machine.

**What a user can do.** Keep the load under 60% of capacity.

Since siblings [pass only copies](../decisions/overload.md#real-processes), one run each of `freeze` and `partition` drained at 123% and 99%, on a machine too slow for their other limits. The short backlog is as it was.

[Four more causes](../decisions/gateways-beside-slow-machines.md#after-an-outage) have since been removed. `freeze` still loses part of its first second, and misses.

A thawed validator now [asks its peers again sooner](../decisions/a-starved-gateway.md#drains). One run of `freeze` then drained at 81%, on shared cores.

Wallets no longer copy an outage's backlog. [The first 0.7 s of `partition`'s drain](../decisions/dips.md#what-stands-in-the-way) go to a new link and one vote, so a drain of under 7 s cannot reach the limit.

On an idle machine, [0.4.0](../runs/full-size-0.4.0.md#on-one-machine) passed `freeze` at 112%, and missed `partition` at 87%, in one run each.
