# Z761: A copy that joined before peers heard of an enrolment goes on voting

> 2027-01-08, `fd5e0d41`. **Fixed,** within [limits](#the-limits).

## How it showed

By reading, and then in the simulator. A key is enrolled, but its process has not yet told enough peers. A copy of the older key file recovers meanwhile, and votes.
The anchored process later joins, and both vote. Nobody lies. An enrolment that waits for upgraded peers leaves longer for this.

## A wrong guess

We first argued that no design closes this: A′, the copy, cannot be stopped once it is cut off, and the enrolled process A must vote if A′ has died.
A second model agreed with the first half only. A need not vote with nobody's help. That verdict is model-labelled.

## The fix

A waits if peers show a fence with no anchor that its own log does not account for. `lantern anchor enrol --alone` ends the wait. `safety/src/tenure/copies.rs` has the rules and the argument.

| Option | Verdict |
|---|---|
| Have the command tell the peers | A copy could still begin before the command ends, and a stopped network could not enrol. |
| Wait if a peer's first answer shows the copy | The enrolment then erases that tenure, so a restart or a race gets past. The model has this as `ErasesCopies`. |
| Keep each key's latest tenure with no anchor too | Built. A copy on `8cf3c353` signs none, so peers also log the fences that they report for. They now report to an enrolled key only for the fence that its tenure names. |
| Keep the operator's word only in the log | Every standby would need it again. Tenures carry it instead. |
| Have a recovery with no anchor tell `n − f − 1` | Built first. It closed limit 3 in the model, but failed `reports_from_2f_plus_1_voters_restore_a_vote_and_a_read`. |

The price: a later copy that is barred may leave a tenure with a liar, and so cost the next anchored recovery one command.

## The limits

These arguments are the author's, and model-labelled. They rest on three promises. A validator with no anchor votes without reaching its peers. It recovers with `2f + 1` of them. With no copy, an enrolment needs no further step, beside `f` dark or lying peers.
In each case A′ is cut off once it votes, and A sees just what it would in a past with no live copy.

1. **A′ began before A's store last took a fence with no anchor.** Let A′ be the original, and let A recover from a copy of its key. All see what they would had A′ lost its disk. Both voted before the enrolment too.
2. **Over `f` of those that reported to A′ lie, or hold no record of it.** A peer on `8cf3c353` logs none. If A′ runs that build, it signs nothing before it votes, so a lost disk could take the record only on one peer's word.
   If that were enough, one liar could hold up every enrolment. The other honest reporters, at most `f`, look dark.
3. **Among `3f + 3`, `f` liars and lost disks.** Of six, A′ recovers with P, Q and the liar. P and Q lose their disks, and each recovers with R, S and the liar. No honest validator has then heard of A′. One lost disk is enough if Q is dark.

## A second reading

These verdicts are another model's, and model-labelled. It found [Z763](Z763-a-copy-cleared-another.md).

| Limit | Verdict |
|---|---|
| 1 | Proved, as now worded. The rule also passed later copies, which the argument does not cover: [Z764](Z764-a-peers-fence-cleared-a-copy.md). |
| 2 | Proved, for the worst case. With fewer liars, a recovery could take the record on the word of `f + 1`, and does not. |
| 3 | Not proved, since the second promise is more than `f` faults call for. It is open, as [Z765](Z765-a-lost-disk-hides-a-copy.md). |

It found no stall in 60 simulated schedules with rival standbys, or in 12 in which a peer lost its disk during an anchored recovery.
With no anchors, simulated validators rejoined in these milliseconds, with [Z762](Z762-two-disks-beside-an-older-build.md)'s second round and without. Each is one run.

| Validators | A lost disk | One reboot | A reboot of all |
|---|---|---|---|
| 4 | 7,038 and 7,038 | 7,042 and 7,041 | 7,711 and 7,701 |
| 7 | 7,035 and 7,035 | 7,050 and 7,041 | 7,714 and 7,716 |
| 22 | 7,035 and 7,035 | 7,042 and 7,045 | 7,712 and 7,713 |
| 100 | 7,038 and 7,038 | 7,046 and 7,048 | 7,803 and 7,803 |

## Tests

Those about copies in `traps/tenures.rs`, with planted bugs, `an_enrolment_and_a_copy_do_not_both_join` in the model, and `an_enrolment_beside_a_copy_waits_until_its_operator_has_ended_that` on real processes.
By hand, a store that had recovered on `8cf3c353` enrolled with no further step, and a copy on that build made an enrolment wait until `--alone`.
