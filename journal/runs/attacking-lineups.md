# Attacking lineups

> 2027-01-10, `66bc7c88`. **A record.**

The tester was a model that wrote none of it. It read the rules that only their author had read, and played each suspicion out among four validators, of which one lied. The machine was shared and overloaded, and the build was a debug one, so no time here is a measurement.

**It got two receipts for one slot in eight ways, three of them on real processes.** None is in count a or in the floors. All are in what decides that a start may keep its life, or may count on fewer peers.

## Finds

Each page has the bug's present state.

| Bug | It takes, beside the liar | Ran in |
|---|---|---|
| [Z4302](../bugs/Z4302-a-witness-follows-a-lost-store.md) | Two snapshots of a disk, put back in turn | The simulator, and real processes |
| [Z4300](../bugs/Z4300-a-word-leaves-the-last-life-open.md) | A true word, and then a snapshot or a suspended machine | The simulator, and real processes |
| [Z4301](../bugs/Z4301-a-word-undoes-a-cut.md) | A bad sector, a reboot, `recover`, and `trust --alone`, which undid the cut | Real processes |
| [Z4303](../bugs/Z4303-a-copy-of-a-store-that-has-jumped.md) | A copy from the middle of a recovery, and a true word that races it | The simulator |
| [Z4304](../bugs/Z4304-a-row-that-is-taken-again.md) | Two anchors that were dropped and named again, and two old disks | The simulator |
| [Z4305](../bugs/Z4305-twins-of-two-seats-outlast-life-0.md) | Twins of two seats from before the switch | The simulator |
| [Z4307](../bugs/Z4307-a-founders-row-has-no-address.md) | A database moved before a founder's first start, and a clone | The simulator |
| [Z4308](../bugs/Z4308-a-witness-knows-only-a-length.md) | An old snapshot that starts elsewhere, and is then moved to the first machine | The simulator |
| [Z4306](../bugs/Z4306-the-switch-drops-a-word.md), a stall | Sleeping through the switch, and no liar | The simulator, and real processes |

The earlier traps' liar signed anything, but told the truth in surveys. The traces of Z4302, Z4308 and Z4300's snapshot need one that also denies what it has heard.

**The first fix of Z4302 opened a wider hole,** which a trap showed before it landed. A lost store's witness kept a span that reached into a standby's life, and so vouched for any snapshot of that standby.

## A random walk

[`traps/histories.rs`](../../crates/sim/tests/traps/histories.rs) does 40 random things to one seat on two machines: snapshots, empty disks, reboots, dropping and naming an anchor, and restored dumps. A start that keeps its life must hold all that life's votes, and the seat must always rejoin.
Before the fixes, 3 of 200 walks failed: two by Z4302, and one by Z4308, which nobody had thought of. After them, and with a reboot to avoid Z4308, 300 pass. It gives no word, and runs one process at a time.

## What held on real processes

Four validators, a gateway and PostgreSQL ran on a test network with the default bounds, while two wallets paid. Nobody lied in these runs, and no wallet signed a rival, so they show that the guides work, and not that the rules are safe.
Each of the three runs ended with one ledger. Two had settled exactly what had receipts, and the upgrade two payments more, as many as there were wallets that could have given up waiting.

| What the operators did | What followed |
|---|---|
| Rebooted all, or crashed the database | Each kept its life |
| Restored an old dump under all four, twice. Moved all to a new database from that dump | New lives, with no operator |
| Added a host to the URL, and took it out. Started on an empty store. Restored a backup by the guide | A new life each time |
| Ran `init` again, which a test network allows | It took a new life |
| Started a standby, while the first was cut off from its peers but not from the database | The standby gave way. So such a first must be stopped |
| Started a standby on a copy, with a promoted second primary | It took over. The first gave way once it reached its peers, and again after a restart. Failing back worked |
| Failed the database over beside a dark validator | All waited, until three ran `trust` |
| Upgraded from 0.2.0, with two anchors. Opened version 2 beside a suspended twin and a dark validator | Payments went on. Every seat left life 0 once all were back, and a reboot of all needed nobody |

## What held by reading only

| Rule | Verdict |
|---|---|
| The private snapshot | No way found to bring back a floor, a life or a lock. It is written after its records are durable, any cut drops it, and its seal fails on a shorter log |
| Z4100's fix | Sound. A voter that a position stops ends its break early, but reloads before any round is confirmed |
| `--alone` undoing `recover`, across a crash | Sound. The need to jump is logged before the loss is cleared |
| The claim of a row, `home`, and the witness, across a crash | Each prefix of the writes doubts or is lost |
| The switch, across a crash | A log with the roster and no keeper jumps |

## Where the guides misled

- The guide to operating and `/ready` say that a doubter needs `r` voters "or else an answer from every other". With one lost disk and one doubter of four, all answer, and both wait until `trust`.
- The guide to anchors says that the disk or the database "alone may go back", and the guide to operating that two processes "cannot spend money twice". Neither is so after a word (Z4300).
- Security gives the limit on more than `f` old disks only for validators with no anchors. By reading, it also holds for old disks beside restored dumps, which doubt in the same way.
- A snapshot of a volume keeps `home`, so a standby on one is no "copy" to the rules, and may only step. The guide to failing over does not say so.

## Not tried

Stale reads, beyond those that follow from two receipts. Wrong clocks, new keys, more than four validators, a real network's own checks, and the private snapshot in a run.
