# Anchoring the log's head in PostgreSQL

> 2027-01-08, `8732dc39`. **Holds.** [The guide](../../docs/anchors.md) says how it is used, and [the architecture](../../ARCHITECTURE.md#an-anchor-notices-every-copy) why it is safe.

## The problem

Nothing on a disk shows that it has gone back, and nothing in a process that it has been copied. The witness dies with the boot, so every reboot had to be treated as a possible rollback.
That stopped payments beside `f` dark validators ([K10](../bugs/K10-lost-disk-beside-f-silent.md)) and under repeated power cuts ([Z200](../bugs/Z200-power-cuts-in-quick-succession.md)), and two old disks could still spend
twice ([V1](../bugs/V1-old-disk.md)). Two live processes with one key both said `voting` for as long as anyone watched.

## Where to keep the head

One writer, on loopback, 2,000 operations each, in a study before this was built.

| Place | p50, p99 in ms | Verdict |
|---|---|---|
| `fdatasync`, for scale | 0.19, 0.59 | |
| PostgreSQL 15, synchronous commit | 0.49, 0.84 | Chosen. Operators run it already, and the merchant service links its driver. |
| etcd 3.4, one member; three | 1.27, 3.38; 1.59, 4.86 | Slower, and one more thing to run |
| The peers | Not built | With `f` dark, a write and a read each reach `2f` of `3f`, and may share only liars |
| A TPM's counter; an object store | Not measured | The first holds no hash, and a virtual one goes back with snapshots. The second takes tens of milliseconds. |

## What each rule is for

[The model](../../crates/model/src/anchor.rs) has a counterexample for each of these, and [the planted bugs](../../crates/sim/planted-bugs.toml) have each in the code.

| Weakening | Result |
|---|---|
| Move the row beside the sync | A mere power cut looks like an old disk. More than `f` of those could never recover. |
| The same, forgiving one missing commit; lengths with no hashes | Two votes |
| Vote before the answer; take a timeout for success; go on when unreachable | Two votes |
| Write without comparing; retry from any head; trust the tail at a start; believe an empty row | Two votes |
| No round for a read; look at the locks before the round | A stale read |
| A round only for new records | Two votes. The first design had this: a displaced process voted again, in a new batch, for a lock that its successor never learnt of. |
| Take the fence before the claim is confirmed | Two votes |

With logs of three records and one copy the model holds in every state, and with two if the row may also be emptied. With three and an emptied row it held in 8.8 million states, which is too slow for CI.
It takes recovery as correct, and has neither checkpoints nor enrolment.

## Where this differs from the first design

- **A swap is repeated unchanged,** and succeeds if the row has either its old or its new head. The design read the row after a failure, and went on from any later head of its own log. This needs no read, and no list of past heads.
- **The hash covers a batch by its header,** in the rules. So transfers are not hashed twice, and the simulator runs the same code. A log with no anchor has no hash, and no new record.
- **A displaced process loads its store again.** The design had it exit, but our unit does not restart after an exit of 1, so a restored database would have stopped every validator on it.
- **A twin that has seen the row move never claims it.** Waiting for it to stand still is not enough: the twin would win whenever the holder restarts, since a load takes longer than 3 s.
- **A row from before the replayed log causes a doubt,** and not a recovery. Otherwise one restored database would deadlock all who share it, as the lab's validators do.
- **Leaving always recovers.** A copy may have voted until the tombstone, and the command does not replay the log to find out.
- **The swap does not overlap the watermark's sync.** The trial did that, and it is worth one sync, about 0.2 ms here.

## What went wrong on the way

- `lantern trust` ended the doubt of an emptied row only until the next load, since the claim's record still said "in doubt". Seed 488 found it. The word is now logged.
- Seed 140 stalled because clocks were set just as validators stopped reaching each other. The first answer was to have the calm set them sooner, which only hid [Z380](../bugs/Z380-clocks-set-as-validators-lose-each-other.md).

## The cost

`lantern-lab bench --validators 4 --wallets 20000 --rate 5000 --seconds 15`, alternately without and with `--anchor`. The validators, gateways, load and one PostgreSQL on loopback shared four cores and one disk,
on a machine whose load average fell from 121 to 87 meanwhile. So these are noisy, and an upper bound for a near database. A trial on a quieter machine cost 1 ms at the median.

| Run | No anchor: p50, p99 in ms | Anchor |
|---|---|---|
| 1 | 30.0, 211 | 33.8, 266 |
| 2 | 20.8, 146 | 30.0, 113 |
| 3 | 13.0, 99 | 23.9, 122 |

With `--rate 2000 --faulty 1:dark --reboot-at 5`, the slowest payment of two runs took 1.04 and 0.66 s, loading included.
`power-cuts.toml` passed at its first full run, unchanged, on four cores: the slowest payment took 9.4 s, against a limit of 30. With no anchors it took 148.

An anchor that is down is a dark validator. If the row and the disk both go back, only the witness or a peer can notice. A standby is safe, but not hot.
