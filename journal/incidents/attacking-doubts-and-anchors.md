# Attacking doubts and anchors

> 2027-01-08, `bab063bd`. **Partly holds.**

A model that had written neither reviewed [recovery without timers](../decisions/recovery-without-timers.md) and [the anchor](../../docs/anchors.md), by reading and with scripts in the simulator. It ran no real process, no database and no sweep of seeds.

## What broke

| Attack | What happened | Now |
|---|---|---|
| Accept a loss on a validator that has `trust_disk` | A payment that a surviving disk had locked was spent again | [Fixed](../bugs/Z300-trust-disk-and-an-accepted-loss.md) |
| Let an excuse go stale, and then take another disk back | Money was spent twice among seven, with never more than two disks forgetful | [Open](../bugs/Z301-disks-that-fail-in-turn.md) |
| Restore only the row, and wake a displaced process | It voted twice | [Fixed](../bugs/Z302-a-restored-row-and-a-displaced-process.md) |
| Reboot all beside `f` lost disks, with nobody dark | All wait for operators. That is needed, but no document listed it | Listed, and tested |

## What held in the simulator

- A backup that holds an accepted loss, restored after a later vote, waits for its peers and gets the lock back.
- Plain reads, reads of lanes, undecided lists and questions about credits all wait for the anchor. A peer whose anchor is down gives a recovery no report.
- A process that wakes after its standby has voted and died gives no vote.

## What held only by reading

| Attack | Why it fails |
|---|---|
| A doubter changes disk between pages, or reports before it has caught up | Each page waits for the feed up to its own position. A page from an old disk comes from one of the forgetful, which the bound counts. |
| A liar says `NotKept` | It gains nothing over an empty report, and does not count towards `2f + 1`. |
| A doubt's fence is carried across a reload, beside a twin | A twin that voted has moved the row, so the reload must claim it, and the fence is dropped. |
| Many rivals in an opening's slot | The lightest and the heaviest are always kept, and any that is dropped sets `has_more`. That is safe, but this reading missed two halts that another found: [Z321](../bugs/Z321-a-false-dropped-rival-blocks-a-thaw.md) and [Z324](../bugs/Z324-a-stranded-opening-stops-every-recovery.md). |
| `2f + 1` reports for the checkpoint chain, with `n > 3f + 1` | A checkpoint lacks at most `f` signers, as a certificate does. Still no script plays it. |
| Mixed builds | An older build never gives the excuse. But it still ends its own doubt by the timer, so the new bound holds only once all are upgraded. |
| A vote, a barrier or an endorsement leaves before its round | Each is a `Pending`, and a relayed copy is signed only as it leaves. The only signed statement that leaves at once is the end of the log, which a round has confirmed. |
| A twin with the same log gives a report that lacks a lock | A new fence is a record, so the logs differ unless both took the lock before it. |
| A swap arrives late, or its answer is lost | A head never comes back, and a failed connection is dropped. |
| Pruning hides that a log is old | It passes for doubted only if the row's head is before its first mark, which the row had passed. |
| A command to enrol or leave is killed | It leaves an empty row, a tombstone, or a store that is declared old. |
| The node reloads when displaced, where the simulator restarts | The reload hands nothing over, and a claim always waits out the quarantine. |

## What is left

- A key file from before enrolment, with settings that name no anchor, ran with only a warning, even on a store whose log has an anchor's marks. Such a store now refuses, until `lantern anchor leave` has logged that it left. A lost or wiped store, or one from before enrolment, has no marks and still runs: [Z402](../bugs/Z402-a-key-file-from-before-enrolment.md).
- `trust_disk` also ends the doubt of an emptied anchor, though a standby may have run meanwhile.
