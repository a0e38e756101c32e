# News on credit

> 2027-01-02, `18d5b55`. **A record.** Built on top of that commit, and not shipped. It did not meet the conditions for merging, which are listed below, so [we decided against it](#the-decision).

This is the attempt at [L2](../bugs/L2-spoiled-turns.md), in which attackers keep honest ledgers apart so that no checkpoint is made. It bounds each pause, and does not prevent them. No safety rule changes.
The code is in the history and not in the tree: it is the five commits from `b755b77` to `8a1c359`. Paths here are in `crates/validator-rules/src`.
There has since been [a second attempt](#the-second-attempt). The sections before that one tell of the first.

## What is built

**Credit** (`replica/credit.rs`, `replica/settling.rs`, `follow/questions.rs`).

- An entry that more than `f` peers know is *backed*, and is fetched freely. Peers' pages show most of that, so a laggard needs no extra round trip.
- Other news is charged to whoever brought it, until a quorum knows it or the snapshot holds it. A peer may owe 512 KiB and one entry, all strangers 8 MiB, and a listed gateway 32 MiB. Beyond that nothing is fetched, certificates are dropped, and deliveries get `Busy`.
- A new request, `Knows`, asks which entries a peer has, and for its cursor in our feed. It is sent only while a source owes a quarter of its limit, a feed has no credit, or something is set aside.
- A caller earns four free bytes for each byte of fresh payments that it has certified. So honest load runs up no debt.
- What is not backed is fetched in its feed's order. Otherwise validators could spend their credit on different entries, and none be repaid.
- Credit is suspended while less than a quorum has answered a poll in 3 s, and during a recovery. A validator that merely restarts is held to it.

**Quiet** (`replica/quiet.rs`, `checkpoint/pleas.rs`).

- A validator *calls* for quiet if pleas have been in vain for two turns, and it is out of room or hears a call. It goes quiet once it and a quorum call. A call is a cut dated one.
- A quiet validator votes on nothing. The next turn's proposer is the *hub*. Only the hub gives credit to other peers, and it stops 10 s before its cut. The others give credit only to the hub.
- They set the hub's entries aside, up to 4 MiB, and settle one when it is backed or a quorum has it. The rest is dropped with the turn.
- An entry that is stuck there for 3 s is delivered to the peers that do not know it. One that has settled it under another id says so.
- While quiet or short of room, nothing is taken on credit beyond 8 MiB a second, except from listed gateways before it is quiet.

**Room to finish** needed no new code. The pruner keeps an eighth of the file system, and goes beyond the budget as soon as more than `f` peers plead, which they do before anyone is quiet.

It differs in two ways from the design that outside testing proposed. That went quiet after four lost turns, whatever the disks held, and so would have stopped payments that could go on.
And it let only eight feeds owe at once. That shortens pauses, but lets eight liars stop all reads for minutes with one entry each.

## What ran

In the simulator, with default turns, round trips of about 300 ms, `f` liars that sign nothing, and disks that fill after two lost turns. `.` is a checkpoint, `!` a lost turn, and `P` a further one with votes stopped.

| Attack (`stocks.rs`), 4 validators | Before | After |
|---|---|---|
| A certificate in parts | `!!!!!!` | `..............` |
| A gateway shows fresh parts to one voter | `!!!!!!` | `..............` |
| A liar's feed for one signer | `!!!!!!` | `..............` |
| A stranger loads one signer | `!!!!!!` | `!!.!!.!!.!!.!!` |
| A stranger gives everyone other batches | | `!!.!!.!!.!!.!!` |
| Endless feeds, also from the liar as hub | | `..............` |
| The same, and it tells some that it knows everything | | `..............` |

For larger committees, a copy of the code weighed each five-transfer batch as 768 KiB. It modelled no bandwidth. Each ran once, with endless feeds and strangers.

| Committee | Turns |
|---|---|
| 10, with liars that tell some that they know everything | `.......................!......` |
| 31 | `!!PPPPPPPPP.!!PPPPPPP.!!PPPPPP` |
| 31, with such liars | `!!PPPPPPP.!!PPPPPPP.!!PPPPPPP.` |

So among 31 a pause lasts four to five minutes, and the network is paused most of the time. What must be shared grows with `n × f`. For 100, which was not run, that suggests over half an hour, and about 3 GB beyond the budget.

Without attackers (`crates/sim/tests/credit.rs`), 15 MiB of news spread in:

| Case | Time |
|---|---|
| Over `f` are down | 1.5 s |
| A laggard, beside `f` dark | 1.0 s |
| Only one validator holds it, beside `f` dark | 8.9 s |
| The same, after all have restarted | 10.3 s |

These seeds passed: 3,000 plain, 2,000 `--cramped`, 800 `--reboots`, 800 `--hoarders` and 100 `--worst`. Their entries are small, so they try quiet more than the limits of credit.
The real processes' suite `validator` passed unchanged.

The lab's `spoiled-turns` was run twice, and **showed nothing about the attack**. Both times the attacker failed to lay in its stock: "the runs did not get their votes". By reading, the limit on a stranger's open locks refuses it, which is no part of this change.
The honest 8,000 payments a second went on beside the dark validator, with nine and ten checkpoints.

## The conditions for merging

| Condition | Met? |
|---|---|
| Following goes on with over `f` down | Yes, once that is noticed, which takes 3 s |
| `f` dark validators cause no pause | Yes, in 200 turns. Nor do checkpoints that fail while every disk has room |
| Nothing gets worse when validators are only dark, slow, cut off or restarted | **Not wholly.** News that `f` or fewer hold spreads about six times more slowly. A stranger that delivers faster than feeds follow gets `Busy` |
| Older tests pass unchanged | **All that ran, but three,** whose set-ups now wait 4 s after a cut. The suites of the gateway, wallets, services and lab were not run |
| `absence`, `starved-laggard`, `split` and the one-machine `third-size` pass unchanged | **Not run** |
| `solo` holds 150,000 a second | **Not run.** Its played peers do not answer `Knows`, which should not matter, since honest load runs up no debt |
| It has been attacked independently | **No** |

## Still open

Closed: a restarted validator is held to credit, a forgotten id holds up nothing, and liars that flatter only some were played. The rest is by reading, and the bound is argued, not proved.

- **A rolling upgrade.** An older validator cannot read `Knows`, and repays nothing. While more than `f` are old or down, debts last until a checkpoint. Either ship a release that only answers first, or count only peers that have answered.
- **Suspension is a way in.** With the liars silent, whoever keeps one honest peer's pages from a validator for 3 s can load it freely. A recovering validator can be loaded too, and a restart forgets debts.
- **Strangers share one account.** A hostile one can spend it, and an unlisted gateway's certificates are then dropped, to be finished by validators. That is a new way to slow such gateways.
- **Each hostile listed gateway** adds 32 MiB at every validator to what must be shared, and four times whatever it has certified.
- **Reads and rejoining have no bound** during a pause, since honest feeds are then followed only through hubs.
- **Calls sustain each other** until a checkpoint is made. If none can be, because more than `f` cannot sign, raising a budget no longer brings votes back.
- **The room beyond the budget** is an eighth of the file system, which is less than 100 validators may need.
- Quiet turns through relays ran only in the cramped seeds, and no hub has lied about what it set aside.

## The second attempt

The nine commits from `0f51283` to `da43baf` are built on `a802d73`. They too are in the history and not in the tree. Start from them, and not from the first five. Their own page on L2 has the design and every run:
`git show da43baf:journal/bugs/L2-spoiled-turns.md`.

Credit is no longer suspended, each address has an account of its own, older validators are not asked, and only a validator that is out of room calls for quiet.
An independent model found two ways in which quiet stopped payments that could have gone on. Both are mended. The reviewing model judged the system better with it than without, since an endless halt becomes a pause.

| Condition | Met? |
|---|---|
| Nothing gets worse when validators are only dark, slow, cut off or restarted | **No.** With over `f` down, a laggard takes 64 MiB of what few hold, and then 256 KB a second. One address's padded deliveries then stop at 2 MiB |
| `f` dark validators cause no pause | Yes |
| `absence`, `starved-laggard`, `split` and the one-machine `third-size` pass unchanged | **Not shown.** The first three passed only scaled down, on a busy machine. The last was not run |
| `solo` holds 150,000 a second | Only for 12 s on a busy machine: 149,284, against 148,828 without it |
| It has been attacked independently | Mostly. Peers that are made to seem older, and debts forgotten at a restart, were judged by reading |

`spoiled-turns` passed twice at full length, and `spoiled-turns-far` once. In four other runs the attacker failed to lay in its stock, and in one its record was short, so that P1 was reported broken.

It also makes small attacks stronger. One stranger slows a read from 1.2 s to 3.7 s, and sixteen padded batches spoil turns, where it took about 32. Thirteen older tests need a changed set-up, and three of those changes have had no independent verdict.
One of the three, `lopsided`, had failed twice for a reason that was not traced.

## The decision

Neither attempt is merged. The first condition was that nothing gets worse without attackers, and both fail it. The second was never shown at full size.
A rule that slows recovery from an ordinary outage is too high a price for turning a halt under attack into pauses that, among 31 validators, fill most of the time.

In its place, [an answer to a fetch holds each batch only once](../bugs/L2-spoiled-turns.md#the-fix). That ends the attacks with one batch in a few hundred parts. L2 stays open.

## To go on

1. Run the four scenarios and `solo` unchanged, on an idle machine.
2. Lift the limit on following while over `f` are down, without opening the way in that suspension was.
3. Trace `lopsided`, and have its new set-up judged, with those of `long_runs` and `extending`.
