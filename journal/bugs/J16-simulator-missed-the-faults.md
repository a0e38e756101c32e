# J16: The simulator left out the faults behind the worst bugs

> 2027-01-02, `2e2709b`. **Fixed.**

## How it showed

100,000 seeds passed on code in which one wallet could halt the network. Outside testing shrank the caps in a copy of the simulator, and found [V5](V5-overtaken-download.md) in a minute.

## The cause

No seed filled a cap or a disk, reported an unread answer, rebooted a machine, or stepped a clock across a lost disk. A seed has a few dozen transfers, and the other faults had been called limits.

## The fix

[The simulator](../../crates/sim/README.md) has three new modes, and a build with small caps. They can be combined.

| Mode | What it adds |
|---|---|
| `--reboots` | Reboots, old disks that nobody declares, and one clock that steps by up to a day, across the loss of its disk too. |
| `--cramped` | Disk budgets that fill, and one validator that is slow to read answers. |
| `--sluggish` | Every honest validator is slow to read answers, liars keep theirs unread, and work on states stalls for up to 8 s. |
| `scripts/test-planted-bugs --small-caps` | [21 caps](../../crates/sim/small-caps.toml) hold a few items each. |

Still, no seed has a wrong clock on two machines that lose their disks, or a file system that is really full. Both bugs that an attack found in the fixes of [X4](X4-dripped-checkpoint.md) and [R1](R1-starved-laggard.md) needed a script: no seed showed them.

## What the sweeps found

Most rows ran once before those two fixes were mended, and once after, on other seeds.

| Modes | Seeds | Failed |
|---|---|---|
| Reboots | 3,998 | 0 |
| Cramped | 3,998 | 0 |
| Sluggish | 3,998 | 0 |
| All three | 3,998 | 0 |
| Small caps | 3,998 | 0 |
| Small caps and all three | 1,999 | 0 |
| Small caps, all three, and the worst liars | 300 | 0 |
| Small caps, reboots, sluggish and hoarders | 1,999 | 0 |
| Small caps, all three, and hoarders | 1,999 | **191** |

All 191 are the open half of [J4](J4-cramped-seeds.md). In each, an honest validator ended short of room, with locks that took at least 40% of its budget. We ran them again, and lifted the budget once the calm had timed out.
Then every payment was confirmed and every ledger was right, and only the lateness was reported.

A first build with small caps failed two seeds of 200 by a fault of its own: it shrank the longest list of a fetch, and not the window that fills it.

## What it cost

A few seconds of CI. The small caps need a build of their own, and CI does not make it.

## Tests

[`seeds.rs`](../../crates/sim/tests/seeds.rs) runs 150 seeds with reboots, 150 cramped, and 100 with all three modes. Each test fails if its faults never strike.
