# Reading the changes to rosters and lives

> 2027-01-10, `889ce4f8`. **A record.**

The reader is a model that wrote none of this, so the verdicts are model-labelled. On `2f6fa0ed` it ran the 11 tests that match `floors` among the traps, and one probe of its own in the simulator, in three settings, with and without the change.
The probe is on the branch `reader4-probes`. All else was only read. No model was run, and nothing ran on real processes or beside 0.3.0.

| What | Verdict |
|---|---|
| [Closing no turn beyond the clocks](#closing-no-turn-beyond-the-clocks) (Z5100, Z7660) | Accepted, with flaws. A fork takes less than is said, and is an open bug, not a limit |
| [Floors and successions](#floors-and-successions) (KN2, Z5106) | Accepted, with flaws. No new way to two receipts was found |
| [Z200](#four-arguments) as a limit | Accepted, with flaws, for validators with no anchor |
| [U38](#four-arguments) as a limit | Accepted among `3f + 1`. Among `3f + 2`, sound, but refused as a limit of the brief |
| [Z7691 and Z7063](#four-arguments) as limits | Refused |
| [Changed tests](#changed-tests) | Accepted, with one remark |

## Closing no turn beyond the clocks

**One clock that goes back is enough.** `security.md` says "over `f` honest clocks that had been set back". It takes `f + 1` honest clocks that reached a turn, and `f + 1` that are behind it later. Those sets need share only one seat, and that may be the one whose machine was replaced. The probe, among four:

1. Validator 2's clock is a minute slow throughout. Validators 0 and 1 back X in turn T, and the liar keeps the bond.
2. Validator 0 comes back with an empty disk, and a clock that is a minute slow too. The liar says that its own is. So 0 reopens 16 turns of 3 s.
3. The operators of 0 and 2 approve Y. It becomes final in turn T − 15, which only the liar sees.
4. The operators of 1 and 2 approve X. The liar shows its bond, which outranks Y's. **Both drafts are final.**

With right clocks, or with the limit taken out, they are not. With 0 and 1 fast and a new machine that is right, the turns reopened and Y got a bond, but that run did not fork. Why not was not traced.

By reading, over `f` honest clocks must still be wrong, and the liar, the lost or old disk and the change of draft are all needed. But the clocks need not be wrong at once: a peer's last reading counts for as long as it is silent, and a turn never closes again.
A commitment beyond the clock is sound by itself, since the proof never uses that limit. It is not free, though: it lets step 4 happen at once, where the liar would have had to hide Y until T.

**A fork costs the rosters, and not yet money.** A final draft is never replaced by a rival, so each life votes to open only one. In the probe the honest held Y, X and Y, the liar fell silent, and nothing opened in 60 turns. That is Z5100 again, and no approval can mend it.
By reading, for both to open, a validator that voted to open one must also lose its disk, or have a twin. Only then could there be two committees, and two receipts for a slot.

**The old bug was worse.** It took liars and one reboot, and ended all rosters. This takes five things, and mostly ends the same way. So keep the change.

**"Only time tells them apart" is not proved.** It holds only because an honest validator signs in a turn that it cannot prove. Let it first log a quorum's signed word that they have reached the turn before, and let a report carry that. A liar then cannot name a far turn, an honest witness is believed, and the rest can join it there.
That is how views advance in consensus, and its safety needs no clock. It needs a new message, and was not built. A cheap step is a margin of an hour in place of 2Δ. A liar then holds rosters up for an hour after a recovery, and clocks must be an hour wrong.

**These now say too much:** D29 and D119 in `check/promises.md`, "no safety rests on a clock" in `design.md`, and "Rosters never fork" in `ARCHITECTURE.md`. The fork has no row in `known-issues.md`, and no test that is expected to fail.

## Floors and successions

Each change was held against the induction in `lives.rs`.

- **A report that shows the replaced floor** hides only the asker's own claim, which sets no floor there. A higher claim is still shown. The lower one can only end a word or drop a claim, and `adopt_life_report` checks the life after that. A liar can replay a near claim, but the next jump leaves it far behind.
- **The log** has the replaced claims first, so a replay ends on the true floors, even if it has met them before. 0.3.0 keeps the last for each seat too.
- **A report that leaves at once** still waits for the floor and its record. The second that it skips only let locks settle.
- **A process that takes its seat back** does so as a store that is certainly lost. It jumps, and needs `r` voters, which is safe beside any twin. No word of an operator undoes that. While it waits, it neither votes nor claims.

The flaws:

1. KN2 is whole only once the higher standby and the shared honest peer both run 0.4.0. Until then it is as before, and no worse. The row in `known-issues.md` should say so.
2. Over `f` callers may be `f` liars and one honest peer with an old address. On an idle network, they have a process take the seat from a live standby. That costs a recovery.
3. Every claim after a jump now uses one of a key's 2,700. `wait_before_claim` counts from the start of the process, so it does not slow one that keeps losing its claim to pauses.

## Four arguments

The brief names no lost disk and no twin. The customer's rules do ask that an old or empty disk cost no right answer, so that counts as a premise here. A key that runs twice does not.

| Page | Verdict |
|---|---|
| [Z200](../bugs/Z200-power-cuts-in-quick-succession.md) | The count is right: three old disks, one slow validator and three liars are seven of ten. So with no anchors, no design is sure to pass. But that takes a liar that stalls for 30 s, and the scenario's changes its lie every 1 to 4 s. It does not show that the run of 30.8 s had to fail, and excuses neither that nor the starved runs. The limit is U36, and no more |
| [U38](../bugs/U38-more-than-f-lost-disks.md) | The first proof holds. The second is sound: each side of history 3 has all `3f + 2` seats, and sees history 1 or 2. But it needs a twin in every honest seat at once, which only D142 asks. Without twins, an honest signer is left, and all answer. It also leaves out anchors, whose rows would stop P and Q. So it is a price of D142, with no anchors |
| [Z7691](../bugs/Z7691-a-recovery-is-slower-than-0.2.0s.md) | It shows that this design cannot both wait 7 s for a batch and recover in 7 s. The wait is our own test's demand, and a design could send a voided batch again. It is a fair trade, and no limit |
| [Z7063](../bugs/Z7063-a-newcomer-cannot-shorten-an-old-receipt.md) | It rightly shows that to ask peers would undo Z6003. But it is our choice that a checkpoint does not say which transfer took a slot, and the page names another cure. It stays open. It also costs more than it says: by Z6003, a shop leaves a true payment aside until it is shortened |

## Changed tests

| Entry | Verdict |
|---|---|
| A report from a future turn | As strict. What it dropped was the bug, it now checks for violations too, and a new test holds a true turn closed. That one has one slow honest clock, and the probe has two. The old comment now stands on a helper |
| Servers keep every roster | As strict. The wallet and the gateway still begin with no rosters. It no longer sees that `thaw` leaves its folder alone, which the commit changes on purpose |
| The shop's last bugs | As strict, or stricter |
| Founding again, in `355b10a5` | Every assertion stays. But `a_stale_folder_pays_no_old_id_again` passes with a new set-up, in which the balance differs. Its old case, where the sums agree, is the one that is still expected to fail |
| `books_of_the_second_version_are_migrated_…` | As strict. Only the way that it copies a table changed |

No commit about the budget had added an entry by then.
