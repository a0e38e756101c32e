# What validators wait for under attack

> 2027-01-10, `806db036`. **Holds.** The new rule's gain has not been measured at full size.

## Waiting for vouches
At full size under attack, messages [waited 135 ms to be verified](../runs/full-size-0.2.0.md) beside idle threads. Verifying and the wait for the rules took 28 together. Since `903c7d16`, a validator waited for a vouch whenever its rules' thread had been busy for a moment.
With `f` silent, that costs a far validator a second round trip. That commit had [shown no gain](vouching-by-plan.md#when-the-rules-are-the-busy-thread), but had a reason: rules that are behind hold verifying back, so its threads seem idle.

We first tried to judge by the queue alone. These are p99 in ms, of two runs each of `bench --wan --validators 16 --gateways 4 --wallets 600000 --crash-rate 0.01 --reads 300 --seconds 12`, on 32 cores that ran nothing else.

| A batch waits | `--faulty 5:worst --rate 80000` | `--faulty 5:dark --rate 130000` |
|---|---|---|
| As in 0.2.0 | 6,816; 5,440 | 11,534; 13,238 |
| Never | 8,520; 9,044 | 13,763; 12,583 |
| If the queue is 20 ms longer than the round trip | 7,274; 7,864 | 13,632; 13,107 |
| If either thread is half busy, and the queue is longer than the round trip | 9,306; 7,668 | 13,369; 11,403 |

**We guessed the rates wrong:** the machine was overloaded in every run, so they say nothing of the case at hand. They do show that the queue alone is the worse guide when cores are short. It left 17 to 21% of transfers to vouches under attack, against 26 to 28%.

So the verifying threads' slack decides as before. The rules' thread is no longer measured. In its place, a batch waits if gateways' messages queue for longer than its gateway's round trip, and than 50 ms.
By the figures above, that would not have fired in the usual second under attack, and would at the peak, where the queue was 238 ms.

These are payments' p99 in ms, with the same command at lower rates, in three runs each. It was one build of 0.2.0, with the rule chosen by a switch.

| | As in 0.2.0 | The new rule |
|---|---|---|
| `--faulty 5:dark --rate 25000 --seconds 14 --abuse direct` | 623; 639; 451 | 430; 451; 463 |
| `--faulty 5:worst --rate 40000 --seconds 10` | 786; 1,098; 557 | 827; 639; 647 |

The medians are lower, but the ranges overlap, and the new rule was worse in three of the six pairs. **So no gain is shown.**

## Abandoned transfers that take 11 s
Among 16 with 5 dark, at 30,000 a second beside `--abuse direct`, one run gave them a p99 of 11,272 ms, while payments had 1,786. That host was short of time.

We suspected the timeouts of finishing, and liars' feigned tries. **Nothing is slow to finish.** The lab's crashing senders call from the attacker's address. An address that has frozen over 64 accounts gets no vote for 10 s while gateways' messages wait.
The lab times those senders from their first attempt, so it counts seconds in which no validator holds their transfers. At full size the attackers had machines of their own, and the p99 was 1,933.

These are two runs each of 0.2.0, with `bench --validators 4 --faulty 1:dark --wallets 400000 --rate 10000 --crash-rate 0.01 --seconds 14`, on four cores of a shared machine.

| `--abuse` | Abandoned, p50 | p99 |
|---|---|---|
| `direct`, from the same address | 6,881; 4,129 | 14,025; 10,355 |
| `direct-apart` | 623; 582 | 2,654; 967 |

`a_flood_of_freezes_bars_its_own_address_for_ten_seconds_and_no_other` shows the same in the simulator. **The rule is unchanged.** These were the options:

- **A shorter bar.** An address may leave any number of locks in the 0.7 s before the first is overdue, so by arithmetic a bar of 3 s lets in about three times as much of the attack. We guessed that every payer would feel that, and were wrong.
  In the first case of the table above, abandoned transfers' p99 fell from 10,617, 10,355 and 10,879 ms to 3,539, 3,441 and 3,703. Payments' was 532, 655 and 471, as before. Reads' rose from 1,311, 1,524 and 1,376 to 1,638, 1,688 and 1,491.
  It looks worth taking, by setting `FROZEN_COUNT_FOR`. Two tests in `traps/abandoning.rs` expect the longer bar, and it has not been tried among 100.
- **A bar for each connection.** It would serve the lab's senders, but an attacker need only open more connections. Not built.

A wallet is not barred, since it pays through a gateway. An unlisted gateway that shares an attacker's address is.
