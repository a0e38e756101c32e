# An overload that liars hide

> 2027-01-01, `aef01fc`. **Superseded.** The second window was deleted by [one queue](../decisions/one-queue.md). Its tests remain.

## The problem
A liar votes at once for most of each batch. The rest needs an honest validator that cannot keep up. The gateway sees most transfers confirmed, and admits more.
[Our first remedy](after-an-outage.md#liars-that-help) let liars and one client throttle a whole gateway, so we took it out, and two fault tests were left failing.
The figures are in virtual time, with scripted validators, unless they say otherwise.

## What a gateway can know
One validator refuses some runs, and another that could cover them says that it has a queue. Either may be the liar. But an honest validator refuses
only for a reason, and whoever gave it that reason is the sender, or paid the sender. So the two cases differ in *whose* runs are refused.

| Option | Why not |
|---|---|
| Send the slow validator only the refused runs, in batches of their own. Not built | It harms only whoever claims a queue. But a real validator must settle everything anyway, and fetching that from its peers costs it more. It would have passed the tests, whose validators settle for nothing |
| Distrust a refusal that outlasts [an appeal](../decisions/appeals.md). Not built | At full size an honest validator can lack a credit for as long as we could afford to wait |
| Have a validator accept a run on `f + 1` votes, so that no honest one refuses. Not built | A read skips locks that lack funds, because they cannot have been voted for. That would break P8 |
| A second window, for clients whose own runs are held up | Chosen |

## Three times built
The first version (`ecba75a`) passed both tests. A reviewing model then proved that honest clients could still be throttled.

| Case | Before | `ecba75a` | `aef01fc` |
|---|---|---|---|
| The two tests: p99, at twice the validator's capacity | 6.0 and 5.3 s | 0.78 s | 0.79 s, at its full capacity |
| Confirmed of 56,000, beside two liars, their client, and an honest queue of 200 ms | 54,682 | **43,621** | 54,682 |
| … beside one liar, and a validator that is 900 ms away | 54,430 | **44,912** | 54,430 |
| … when a ninth of one client's senders are the attacker's | 55,120 | **35,474** | 55,120 |
| Confirmed of 90,000, in an overload where the liar refuses one run in 16 | 88,503 | **52,041** | 88,503 |
| The slow validator's queue after 36 s, if it began with a stall | 51 s | 46 s | 0.6 s |

- We had counted the runs that were held up *at the moment*. Those linger, for as long as a liar likes, so a few looked like many. Each is now counted once.
- A run was held up at any age, by a queue of 187 ms. It now takes 500 ms, and a queue of 375.
- Runs that had been retried were not counted at all.

We then wrote that each was counted once, and that the price was an eighth of a client's traffic. A second reviewing model showed that neither was true.

| Confirmed, of 48,000 honest transfers | `aef01fc` | Now |
|---|---|---|
| One spoilt run beside every twenty, and a liar whose votes do not count | **20,860** | 48,000 |
| One burst of 700 spoilt runs | **23,620** | 42,100 |

A run was counted once for each *batch*, and a liar could have it batched again and again. And throttling shrank the traffic against which the eighth was measured, so it kept itself going.

## With real processes
    lantern-lab bench --validators 4 --wallets 2000000 --faulty 1:refuses --rate 10000 --seconds 35 --surge 9@8..23 --seed 7

One honest validator was confined to one core, and throttled. Goodput is in thousands a second during the surge, and p99 is of the surge's payments that were admitted.

| Throttle | Goodput: `b59e702` | `3af42ff` | p99, s: `b59e702` | `3af42ff` |
|---|---|---|---|---|
| Frozen for 18 ms of every 20. The pairs ran side by side | 31, 36, 42 | 42, 47, 45 | 7.9, 5.4, 4.7 | 4.5, 3.1, 3.9 |
| … with the liar dark instead | 51 | 54 | 2.1 | 1.9 |
| Fourteen busy loops on its core, and a surge of 8. The runs alternated | 31, 30, 27 | **21, 23**, 28 | 4.9, 4.5, 3.2 | **6.0, 20.2, 5.0** |

So it helps beside a validator that is steadily slow, and did harm beside one that runs in fits. We do not know why. In two runs, one of each version, an admitted payment took over 20 s.
We kept it, narrowly, since without it two fault tests fail. A liar that refuses still costs more than one that is dark.

## What is left
- **The price: an eighth of a second or two's traffic, if it is held up, shuts a client out for about three seconds.** Bursts every 6 s, a twentieth of its traffic in all, cost it a third of its payments.
- That needs no cheating sender. With an honest validator behind on 15% of the runs, and one slow liar, `aef01fc` confirmed 25,487 of 40,000, against 38,726 before. A gateway cannot tell that from overload.
- Liars still hide an overload if they refuse under an eighth of the runs, or if the load comes from many small clients. With 200 clients, p99 stayed at 5.3 s.
- When the overload is found, a client gets little until the queue has drained. After a stall that took 7 s, at under half of the validator's capacity.
- The reviewing model found an older fault. A validator goes dark while over a quarter of each batch needs it, and those batches wait 5 s, so the window shrinks. A client
  whose runs are refused by at most `f` then fills it. Others fell from 4,000 a second to 51 at the worst, and were at 2,455 after seven seconds.
