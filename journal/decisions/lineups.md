# Lineups: one rule for lost disks, twins and new keys

> 2027-01-09, `89dbbfa2`. **Holds,** as version 2 of the rules. This is the design as it was first written. [Building it](building-lineups.md) says where the code departs from it, and [keepers and names](keepers-and-names.md) amend rule 2 and the upgrade.

## The problem

No validator can leave, join or change its key. Each operator who quits uses up one of the 33 for good, so the network cannot live for years.
[Key handover](key-handover.md) was built and left out, mostly because of tenures. And tenures have bred a new double spend after each wave of fixes: Z2270, Z2271, U2, W30a, W30b, U6 and Z3602, in [the list of bugs](../bugs/README.md).
Each fix added a rule about clocks, enrolment or who had heard what. So this design stops patching them.

## How far to believe it

**[M]** is model-checked, and [the model's page](lineups-model.md) says how far. **[A]** is only argued. Nothing is timed.
The core, count a, has a proof. Counts b and c have a sketch. Liveness, the anchor and the upgrade are only argued.

Two fresh readers, both models, have attacked it. [Each found 15 flaws](lineups-readings.md), and each found double spends. This page holds their cures, and T1 is the third reading's first find. **The third reading's cures have had no reader.**

A1 is seat A's life 1, and L lies. A name such as `one_round` is a test in [`lineups.rs`](../../crates/model/tests/lineups.rs), which prints its trace.

## The design

One rule replaces time fences, tenures, roll calls, lookouts, enrolment and leaving: **a quorum counts only within one lineup.** A new key is one more life. The witness, the anchor and doubt stay.

**The count is `r = ⌊(n + f) / 2⌋ + 1`.** That is `2f + 1` among 4, 7 or 100, and `2f + 2` at sizes other than `3f + 1`. So the size with a spare is 6, 9 or 102, and no longer 5, 8 or 101. Among five, `2f + 1` lets a twin and a later old disk spend twice [M]. Each of the two sees only an honest reboot beside one dark peer, so no rule that allows twins does better [A].

## Three decisions that override the rest of this page

1. **The last release still opens a store of `806db036`,** votes in life 0 after a whole restart, and can pass the roster. Only the old way of recovering goes. Name the commit that has both sets of rules as a release, in the changelog: it is the way to upgrade with no such gap.
2. **A replaced process still gives no vote.** The traps in `denials.rs` and `tenures.rs` that say so are not wrong, so they keep their assertions, and P10 keeps its words. Keep as much of today's check in rule 14 as they need.
3. **Before you change a test for `r`,** show the double spend among five in the simulator, on `806db036`. That is what makes those tests wrong.

## The rules

1. **Lives [M].** A *life* is 63 bits: the key's generation in its seat (7), and one number (56), which rule 6 picks. A *claim* is a life, signed by the key of that generation. `init` admits a founder in life 0. Later lives are also their feeds' incarnations.
2. **One life, one history [A].** A start keeps its latest life only if the admission is logged, and the store is *whole*. Only a row with this life's head shows that of an anchored life, and only the witness of any other. A copy (`home`) is not whole. `trust` stands in for an empty or restored row, if the store has claimed nothing since. Every other start picks a new life, as does a change of `anchor`. It is *lost* if the store is empty, cut, marked by `recover`, or proved old by the row, the witness or a signed position. **Being lost is logged first, and lasts until admission [M].** Otherwise it *doubts*.
3. **Floors [M].** A validator logs a claim for each seat, its *floor*, which only rises. It refuses a lower claim, and shows the floor. An open roster raises a replaced seat's floor to the new key's lowest life [A].
4. **Signing [M].** A *lineup* names a committee, and for each seat a life **of that committee's key**. An admitted process signs only under a lineup that names its own life, and is at or above all its floors. Lineups are unsigned, and raise no floor.
5. **What names one.** Votes, barriers, backings and commitments [M]. Cuts, checkpoint claims and shares [A]. **Every answer to a read signs its lineup's committee,** which must be the newest that its signer has open [A] (T5). Whatever names no lineup is under the lineup of zeros, and must pass the floors. Only a vote to open is exempt (T6).
6. **Survey.** A new life asks every peer for its floors and stage. If `r` vote, it catches up first. It logs its claim, and then sends it, **only once everyone answers, or enough to admit it,** and its row has stood still [A]. Its life is its store's last, plus a random 1 to 2²⁸. But if it is newly lost, a copy, has a new key, or is shown another store's claim above its last admitted life, it **jumps** a random 2⁴⁴ to 2⁴⁵ above all that it is shown. A survey shows claims in their grace too. The jump is [M], and its lengths are [A] (T1, T12).
7. **Lodge [M].** It sends its claim. For counts b and c it also sends the claims of all whom it counts. Each peer raises its floors durably.
8. **Report [M].** Each peer then reports its life, stage, floors, feed position and open locks. The asker follows that feed, and adopts the locks and floors. A report stops counting once its life is below the asker's floor, and never counts if one of its floors cannot be verified (T2).
9. **Count [M].** It is *admitted* by one of the counts below, among other seats' keys in one committee. For b and c, **all lodging ends before any counted report is asked for,** and the same lives answer both rounds. **It logs the admission, and only then takes the row,** before it votes or signs a position. It swaps from the head that its survey saw, and surveys again if that fails [A] (T13).
10. **Ballots [M].** A report also carries the latest bond, and the last turn that its sender signed in or inherited. The new life signs only in later turns. The rest is [A]: a report from a future turn counts for all but ballots. Until that turn has passed, or it has a count a without such a report ([Z4063](../runs/reading-the-lineups-code.md)), the store signs no ballot, and its own reports count alike. That is logged (T11).

| Count | For | Needs |
|---|---|---|
| a | Any new life | `r` voters. A whole start is one, once rule 14 has cleared it |
| b | A doubter | Every peer, and `r` that are not lost |
| c | A doubter with a word | `n − f − 1` that vote or have a word. If the survey shows `r` voters, it first tries count a for 3 s past the grace |

There are two words. `trust` and `trust_disk` say that **this disk has not gone back.** That counts only if the store has not jumped since its last admission, so a takeover outranks it [M], unless two jumps land within one step of each other. `trust --alone` adds that **no other process has voted, or runs** until this one votes [M]. It alone can undo `recover`, on a store that nothing else shows to be lost [A].

These serve only liveness, and are all [A].

11. **Grace.** A voter shows a new claim at once **to every peer and gateway,** and raises the floor `skew_ms + 2 × delay_ms` later, which is 8 s. It waits as long for a roster's floor. It takes one claim for each seat in that time, keeps the highest other for the next (T7), and reports a second after raising. One that does not vote waits for neither. A claim that is only shown raises no floor. Each link begins with all the claims that it knows, and each refusal carries those above the lineup that was named (T8).
12. **Making lineups.** Gateways, direct wallets, collectors and proposers name the newest open committee, and for each seat the highest claim that they have verified, or else its key's lowest life. **Nobody is left out.** So only what is slower than the grace is refused, and its maker tries again. A seat that denies the life named for it is sent that claim.
13. **Ballots.** Each validator makes its own tally. It asks its peers to sign under its lineup. A peer answers it once for each step and turn, if it would still sign that ballot.
14. **Superseded.** A whole start, and an anchored process after a break, first asks `n − f − 1` peers for its own floor. They answer at once, at any stage. **Any** process that is shown another store's higher claim, with no position signed in it, waits 30 s, and twice as long each time. It then takes a new life. If such a position appears while it runs, it gives way until it is restarted. One that is there at the start proves the store old.

Relays need nothing new. Each reply names both lives.

## Keys, sizes and losses

- **A new key [M].** A roster gives a seat a new key. Its floor is above all that the old key can name, which closes the old committee. On an empty store it is lost. **On its predecessor's store it doubts,** so `trust --alone` can admit it. Otherwise `f` liars could approve, fall silent, and stop payments for good. `approve` refuses unless `r` of the keys that stay are voting [A].
- **A stolen key [A]** counts among the `f` until `f + 1` honest keys have closed its committee. After that, it and `f` liars can get no new certificate or read there. If the thief may have voted, `--alone` is false, and the seat still counts among the `f`.
- **Stale clients [A]** verify nothing of a later committee, and so fetch rosters. An offline till goes on while a quorum of the keys that it knows still sign.
- **Resizing is left out.** `n` is fixed all through the code.
- **More than `f` lost disks: found the network again [A].** Merge what the stores and receipts hold into opening balances, under new keys. Every client needs the new genesis, and a receipt that comes later cannot settle.

## Why it is safe

Call any quorum, or any admission, an *event*. Two events share `f + 1` seats, so one that is honest in the later committee. That is why `r` is what it is.

**If a seat signs event E in one life, each higher life that is admitted inherits what E bound it to:** a lock, or a floor. Let X be that admission, and H the shared seat.

- H signed both in one life. It signed E first, or its floor would have voided E. So its report passed E on.
- H reported in a higher life. That life inherited E, and passed it on.
- H signed E in a higher life. That life inherited X's floor, which voids E.

The last two use an earlier admission, so this is an induction. Two certificates share an honest seat, whose higher life holds the lower one's lock. With count a alone, that covers **any number of twins and old disks, and any clocks.** A claim that is never admitted only makes peers refuse more.

Counts b and c use real time. A seat is *impaired* while an unadmitted process runs there on an old or empty store, or beside another. Between the rounds, every counted process is alive and holds the lineup. If at most `f` seats are impaired, one honest signer of each event is not. It reports the lock, and later lives inherit its floors. **This half is a sketch,** and the model has broken several drafts of it. Change it only with the model.

## What stays impossible

| Case | Why |
|---|---|
| An exact image passes for whole: a snapshot of memory, or a clone whose row goes back too | It is bit for bit a process that must vote beside `f` dark |
| More than `f` seats are impaired at once, and doubt | It looks like a reboot of all |
| A false word, a word for a store whose exact clone has run, or a second `init` in life 0 | It is believed |
| Two racing jumps land within one step, and the lower store then gets `trust` | A chance of about 2⁻¹⁶, on top of the race and a liar (T1). `--alone` does not rest on it |
| A new life with no word beside `f` dark, among `3f + 1` **or `3f + 2`** | K10. Payments stop until one returns |
| A past committee comes to have `f + 1` hostile keys | They can complete a rival from old votes, and a quorum of them can forge anything. Destroy retired keys |

## The known issues

| Issue | Becomes |
|---|---|
| U2, W30a, W30b, U25 | Closed by construction, within the limits above |
| Z2270, Z2271 | Closed, once the seat has left life 0 |
| U6, Z281 | Closed. No fence has a time |
| Z2141, Z2280 | Closed at step 8. No loss is accepted |
| Z200 | Closed [A]. A reboot of all takes a few round trips, and any other about 10 s |
| A6 | Closed [A]. The superseded process doubts, so count b admits both |
| Z1672 | Closed as tested, since the twin never claims. **Open** if a twin claims and dies, and `f` then go dark. `trust --alone` ends that |
| Z72 | **Stays,** at 8 s less one hop. A maker could name a liar too high to void, so a cure needs no new format |
| A10 | The recovery in its test now waits by itself: a proved limit |
| V1a | A run elsewhere is closed. The snapshot is a proved limit |
| U3, Z400 | Proved limits for exact images. A base backup that starts with no promotion is still unproved |
| Z1674 | **Stays.** A running process cannot tell that no clone used the old primary. It takes a new life, which stops payments only beside `f` dark |

## Formats and the upgrade

A lineup is `8n + 4` bytes. Send it with each request, and let `compact` shorten repeats.
The seal, the read's id, cuts, claims and ballots hash it in, under new tags. **The lineup of all zeros keeps today's bytes.** Votes to open name none. A committee's number changes only with a key (T3).
Receipts do not change until a key does. The committee's number then takes the high half of `leaves`. **Keep all 32 bytes of the seal:** the 20 of `eed1c377` let two lineups collide in 2⁸⁰ tries.

**Short receipts change once, at version 2.** The lineup's hash replaces `dated`. They name no committee, and `epoch` stays: one honest share shows a valid receipt. A till verifies with the keys of the newest committee that it knows.

**It takes two releases [A]. The first has both sets of rules, and the second deletes the old.**

1. Install the first everywhere, in any order, tills and direct wallets too. Nothing changes yet, so a reboot or a lost disk ends as it does today.
2. Approve version 2 by roster. **Once that is final, no old recovery or doubt ends,** and a process of any stage votes to open it. **Once it is open,** validators take claims and lineups, and answer fences and tenures with the roster. Those that waited take new lives. So no old recovery can forget a floor.
3. Each seat leaves life 0 **by itself,** [under a name](keepers-and-names.md#leaving-life-0), and votes all along. `status` lists those that are left.
4. The second release refuses a network below version 2.

Life 0 keeps its stored time fence, or votes that `806db036` forgot are good again. Until step 3, a seat's old copies share life 0. **End them before step 2.**
A new network begins in version 2, and needs none of this.

Key files need no change: their `anchor` lines are ignored. Rows keep their format. A tombstone counts as empty, and a row with no stamp as restored.

## Commands afterwards

| To | Do |
|---|---|
| Add, change or drop an anchor | `anchor setup`, edit the setting, restart |
| Replace a disk, or fail over | Start it |
| Restore a backup | `recover` |
| Vouch for a store that doubts | `trust` |
| The same for a copy, after a stray twin, or to undo `recover` | `trust --alone` |
| Replace a key, or one whose lives a thief has used up | `roster describe --new-key`, `draft`, `approve`, start it on the same store |
| Go on after losing over `f` disks | `genesis balances STORE… RECEIPT…` (new), then found as usual |

## Build order

Each step lands with all tests passing. Until step 7, only tests can open version 2.

1. **`r`,** in `evidence.rs`, under today's rules. Change the first row of tests below, the simulator's `calm.rs`, and the guides' 101.
2. **Formats, read only:** lives, claims, lineups, the committee's number, and short receipts, in every SDK, `check/`, the vectors and the fuzzers. All lineups are zero.
3. **Floors:** rules 3 to 5, and 11 to 13. Scripted liars claim. Run acceptance test 3 now, since it could change the design.
4. **Count a:** rules 1, 2, 6 to 10 and 14, for lost stores with no anchor.
5. **Counts b and c,** the words and the anchor. Traps and seeds now run under both versions.
6. **Keys.** Clients, links and indexers follow them: take that from `eed1c377`, with its traps Z630 to Z639.
7. **The switch,** leaving life 0, and new networks. This is the first release.
8. **Founding again.** Until then `--accept-loss` stays, and turns lost into doubting.
9. **Delete the old rules.** This is the second release.

Step 9 deletes about 2,500 lines of product, and 2,000 of models and tests:

| Where | What |
|---|---|
| `safety` | `tenure.rs`, `tenure/`, `takeover.rs`, `evidence.rs`, `recovery/words.rs`, and the fences |
| `validator-rules`, `node` | `enrolling.rs`, `replica/takeover.rs`, `lookout.rs`, `telling.rs`, `rejoin/roll_call.rs`, `farewell.rs`, most of `enrolment.rs`, the quarantine, and table ids |
| `model`, `cli/tests/anchor` | `takeover`, `tenure`, `denials`, `rivals`, `moves`, `doubt`. `leaving.rs`, `tables.rs` |
| Commands | `anchor enrol`, `anchor leave`, `--lost`, `--accept-loss`, `--despite-loss` |

`stamp.rs`, `home.rs`, `old_disk.rs`, `continuity.rs` and `trust_disk` stay.

## Traps

| Where | Trap |
|---|---|
| `safety/src/anchor.rs` | `judge` takes any head in the log. One from before this life's admission must bring a doubt. One that the log lacks still proves it old. The running hash covers tenure records, so keep their bytes |
| `safety/src/recovery/report.rs` | Unfiltered, a report holds every lock in flight. List only those taken before the floor rose, and all that were replayed or adopted. So `Lock::issued` becomes a local count |
| `safety/src/replay.rs` | Floors, the life, being lost, having jumped and the closed turn must outlive pruning and installing a checkpoint. A full disk must still log claims, and report |
| `safety/src/vote.rs`, `protocol/src/vouch.rs` | A vouch spares signatures, never the lineup's check. `lock_without_voting` needs it too. Logged batches have seals that no longer match their signatures alone |
| `safety/src/chain.rs` | Check the lineup when an attempt begins. Count endorsements by lineup |
| `validator-rules/src/reads` | Check it once, as the read arrives, so that a slow read is not voided. Never mix two in round two |
| `protocol/src/entry.rs` | Count life 0 as 2⁴², which is above any time of day, and pass every position shown. Bit 63 is taken. A life can pass 2⁵³, and `Position` is in the HTTP API |
| `validator-rules/src/follow` | A report or a barrier counts only with the feed of the same life. A doubter's feed takes that name when it claims |
| `gateway-rules` | Count feeds in one committee (Z639) |
| `validator-rules/src/rejoin.rs` | Show adopted floors before voting. Draw each step at random at each start, never from the store |

## Acceptance tests

1. Each flaw in the models is a planted bug that a trap catches.
2. Twins that reach no common honest peer vote at will. No slot gets two receipts, and no read is stale. Repeat on wrong clocks, two primaries and old key files.
3. Among 100 at full load, 33 liars claim without pause, differently to each peer, and never vote. p99 stays under a second, also at a gateway that has just started. Reads, finishing, checkpoints and a roster complete. Measure the reports' size.
4. Replace `f` dark keys under load, and stop `f` others. Old receipts verify, and an offline till takes new short ones while it knows a quorum. A retired key and `f` liars fool no stale reader.
5. `upgrade.toml` passes as it is. Then open version 2 during a recovery, and during a reboot of all. A vote that `806db036` fenced off stays useless.
6. The traps of Z200, Z281, U6, A6 and Z1672 lose `should_panic`.
7. These passing tests must change. Record each in `journal/replaced-tests.md`, and have another model judge it.

| Test | Why, and what replaces it |
|---|---|
| `with_one_spare_validator…`, `a_restart_during_a_recovery…`, `among_3f_plus_3_those…`, `reports_from_2f_plus_1…` | They require an admission that can spend twice. Run them with `r` voters, and show that one fewer waits |
| `a_peer_that_recovers_on_a_whole_store…` | That peer now reports, so nobody waits. Still assert one receipt |
| `after_half_a_takeover`, `after_a_stray_start`, `a_dead_standbys_tenure…`, `of_two_that_recover_together…` | Their twins no longer claim. Also run each with a twin that passes the survey |
| `a_trusted_start_passes_every…`, `its_operators_word_that_the_twin…` | They say `--alone` |
| Those that send or inspect fences, dates or tenures | They use claims. `no_fence_that_a_liar…` and `a_short_receipt_settles…` keep their bounds |
| Those that accept a loss | Z2141 shows that unsafe. They found a network |

## What lost

### From the first drafts

| Option | Why it lost |
|---|---|
| `2f + 1` reports at every size | [M] Among five, A1 hears B0, C and L, and B1 hears A0, D and L. Then A1, B0, C and L certify T, while A0, B1, D and L certify U (`three_reports_of_5`). Six fall to three twins. [A] No rule does better: A1 and B1 each see only a lost disk beside one dark peer, and A0 may die before A1 starts. With no twins five passed, but only with one more rule, that a reporter's life is a floor. |
| A doubt in one round, with "same life" in place of spells | [M] A2 reboots. A stray B1 answers it, and is ended. A twin A1, lower than A2, is admitted by B0 and C, and votes. C then answers A2, which lacks A1's lock (`one_round`). Among seven it fails with no twin. So the lineup is lodged first. |
| `trust` needs nobody | [M] Nobody hears of A2. A later A1 is admitted below it, and shuts nothing out (`trust_tells_nobody`). |
| `trust` counts any peer | [M] The same, if the one honest peer that heard was a stray twin (`word_counts_doubters`). To count only whole ones costs nothing, since a payment needs as many. |
| A whole restart takes a new life too | [A] It must pay beside `f` dark, so only `n − f − 1` can hear of it. One clone tells B and L, and the other C and L. That is `limit_false_word` [M]. Signed positions are already as good a net, and every restart would change the lineup. |
| A running process goes on through a failover (Z1674) | [A] While it is paused, an exact clone votes on the old primary, whose last writes are lost. Both have one life (`limit_clone_keeps_its_life` [M]). That would trade a rare wait for reopening Z400. |
| Moving a life to another anchor in place | [A] It needs both databases and a command, and a snapshot from before the move keeps the life (W30b). A new life takes seconds. |
| The anchor's table id in the life's record | [A] A life writes to one table, so no other row can show its head. That was wrong for a copied database, so [the address counts](keepers-and-names.md). |
| Leaving a seat out after a refusal | [A] It would bound Z72. But a maker that is merely behind benches honest seats, and each maker must learn of each liar by itself. Claims are shown to everyone instead. |
| Caching lineups by hash | [A] It saves 804 bytes a request among 100, for a cache, a bound and a new refusal. |
| Ballots under each signer's own lineup | [A] A liar gives each peer another claim, so no two ballots match, and it can never be replaced. |
| An era for an accepted loss | [A] It stops old checkpoints, but not old receipts. One settles T at B, while the others certify U in that slot. To refuse those too is a new network in all but name. |

### Others

| Option | Why it lost |
|---|---|
| The predecessor reports to its successor | [M] A1 is admitted and votes. A0 never hears, and reports to A2 in B's place (`counts_own_seat`). So a working key cannot be rotated beside `f` dark. |
| Out means "any life" | [M] It passes a new key's floor too, so the old committee never closes (`out_passes_later_keys`). |
| Counting reports from the keys of two committees | [M] Each has `f` liars of its own (`reports_of_any_roster`). |
| A lost disk counts doubters, which saves one stage | [M] Two lost disks of four then admit each other, where today they wait (`lost_counts_as_doubter`). |
| No doubt: an unanchored reboot is a lost disk | [A] It would delete count b and the second round, and leave only the full proof. But a reboot of a third would then need `trust`. It is the next thing to cut, if anchors become a must. |
| Eight bytes of the lineup's hash in a short receipt's `dated` | [A] The asker chooses both lineups, and finds a collision in 2³² tries. |
| One release, and `recover` to leave life 0 | [A] A reboot or a lost disk before the roster strands a validator, and `recover` beside silent liars does too. |
| `trust` keeps the life, with no anchor | [A] Two trusted copies would share it, and both vote. |
| A peer shows the floor that a claim replaced, in place of the jump | [M] A third seat lodges that claim first, and so hides the standby's (`word_with_no_jump`). |
| Short receipts keep their format | [A] A share would have to wait for a quorum's signed word, under one lineup, that it has settled. That is one more round trip for each. |
| Dropping the stored time fence at the upgrade | [A] A forgot a vote on `806db036`, and B fenced that batch off. Both are in life 0, so B would now complete it. |
| A counter that a restart raises by one, and a jump by 256 | [M] Two standbys that survey one floor share a counter. The lower one's next life passes the other, and `trust` undoes a takeover (`jumps_tie`). |
