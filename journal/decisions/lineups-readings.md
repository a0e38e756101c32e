# Lineups: the second and third readings

> 2027-01-09, `89dbbfa2`. **A record.** It reads [a design](lineups.md) that is now version 2. That page has the rules as cured.

Each reader was a model that wrote none of the design. **[m]** is model-checked, with the name of [its test](../../crates/model/tests/lineups.rs). **[r]** was read in the code of `806db036`. **[a]** is only argued.
A1 is seat A's life 1, and L lies. Both readings speak of the life's first form: a counter of 24 bits above a random number of 32, where a restart added one and a jump 256.

## Second reading

Count a, and the induction, held.

### Safety

1. **`trust` undid a takeover** [m, `word_after_a_takeover`]. Standby A1 certifies T with B and L, and dies. The original's disk never went back, so its operator says `trust`. A2 hears C and L, and certifies U. A passing trap forbids this [r]. Showing the former floor fails too (`word_with_no_jump`). *Cure [m]:* a store's own next life adds one, and any other jumps above it. The stronger word is `--alone`.
2. **A crash ended a loss** [m, `crash_ends_loss`]. Two lost disks of four catch up, and reboot. No longer empty, they doubt, admit each other, and spend twice. *Cure [m]:* being lost is logged, and lasts until admission.
3. **Another life's row brought only a doubt** [a]. Two anchored disks from earlier lives then admit each other by count b. Today they know that they are old [r]. *Cure:* take the row only at admission, so a head that the log lacks still proves that.
4. **Read answers named no committee** [a]. A stale client counts `f` honest new answers, `f` liars and a stolen retired key, whose lie is the median. *Cure:* answers sign the committee.
5. **The old committee closed only at the new key's claim** [a]. Until it started, a stolen key counted. *Cure:* the roster raises the floor.
6. **`eed1c377` keeps 20 bytes of the seal** [r]. Two lineups collide in 2⁸⁰ tries. *Cure:* the committee goes in `leaves`.

### Liveness, all [a]

7. **Leaving seats out benched honest ones.** A new gateway is refused with honest claims, and omits those seats. Beside 33 dark, one is too many. Naming all again then frees the liars. *Cure:* cut it. Z72 stays, as today.
8. **Only gateways had the grace.** A liar lodges with one honest signer before each cut, and 33 stay silent. The turn is lost, and each proposer must bench each liar. That is hours with no checkpoint. Collectors suffer alike. *Cure:* show claims to peers too.
9. **The grace was 3 s, for two hops.** Today a batch has 5 s for one [r]. *Cure:* 8 s.
10. **A pocketed claim benched a seat unseen.** L shows a dead twin's claim only to gateways, so the seat never hears. *Cure:* makers send it on.
11. **Rule 14 covered only voters.** Two unadmitted twins outbid each other for ever. *Cure:* every process waits.
12. **One fast clock's ballot held up admissions** until its turn came. *Cure:* only ballots wait.
13. **Catching up came before claiming.** One full disk that is behind then blocks count b, which fails a passing trap [r]. *Cure:* catch up first only if `r` vote.
14. **Changing a key could stop the network for good.** Liars approve, answer the survey, and fall silent. The new key is lost, so no word helps. *Cure [m]:* it may keep its predecessor's store.

### The upgrade

15. **Any unanchored reboot in the window waited for `trust`,** and a lost disk had no way out. With `f + 1` lost or dark, the roster could never open. `upgrade.toml` wipes one and rolls back another in that window [r]. *Cure [a]:* two releases. Old recoveries end until the roster is final, and claims begin once it is open.

Step 4 is now automatic, by count c. Dropping it would leave old copies in life 0. New networks skip it.

### The other questions

- **`r` is forced.** Among five, a twin and a later old disk spend twice with `2f + 1` [m, `three_reports_of_5_with_one_impaired_at_a_time`]. Each half is exactly the run that today's test requires to succeed [a].
- **Short receipts change once.** Avoiding that takes another round trip. They need no committee, so offline tills outlive a new key [a].
- **More passing tests would have failed** [r]: those of the break, of `denials.rs`, and of the word. The break now stays. The design lists those that must still change. No test was run.

## Third reading

Count a and its induction held, and so did counts b and c given a true word. **The jump did not:** finds 1 and 12 spend twice.

### Formats (step 2)

1. **Two jumps can tie, and then `trust` undoes a takeover** [m, `jumps_tie`]. The model assumed that no other store's life lies between a store's own two. The counter does not give that.
   Two standbys survey the same floor, so both claim counter 256, and A2 draws the higher random part. A1 is admitted, reboots, surveys before A2's claim has arrived, and picks 257.
   A2 is admitted, certifies U with C and L, and dies. A1's disk never went back, and it has not jumped since its admission. So it is admitted on `trust` by B and L, and they certify T.
   The grace helps the attack, if for 8 s a survey shows only the old floor. A store that logs 256 unheard claims passes a standby too [a].
   *Cure [a]:* **below the generation, a life is one number of 56 bits.** A store's next life adds a random 1 to 2²⁸. A jump adds a random 2⁴⁴ to 2⁴⁵ to the highest life shown.
   Two racing jumps then fall within one step of each other about once in 2¹⁶, and two clones pick one life once in 2²⁸. A key has about 2,700 jumps, so a lost store that restarts only steps from its own claim.
   Also, a survey shows claims that are still in their grace, and another store's claim above the last *admitted* life ends the word.
   So the bytes stay, but **no format, vector, SDK or document should name a counter or a random part.** This is a bound, as the nonce is, and no proof. Only dropping plain `trust` removes it.
2. **A floor in a report or a refusal is a signed claim, and one that cannot be verified voids the report** [a]. If it is a bare life, L raises honest seats' floors. If the asker skips it, as it might a claim by a key
   whose roster it lacks, that is `adopts_no_floors` [m]. A roster's floor has no claim, so a report names its sender's committee, and counts only once the asker has opened that.
   A claim verifies only under a key of an **open** roster. Otherwise a draft's new key closes the committee that still has to open it.
3. **A committee has one number** [a]. It must change only when a key does, and not with each roster. Otherwise a move of one endpoint splits the answers to a read, and changes receipts for nothing. A roster must refuse a seat's 129th key.
4. **`Header::leaves` is read as a size on 22 lines** [r], such as `Leaves::all`, which allocates by it. Split the field when decoding, and never mask it at each use. The header's committee must equal the lineup's, on the vouch path too (`votes_name_no_roster` [m]).
   The answers to a read include `LaneResult`, `UndecidedPage` and `Credits` [r, `sign.rs`].
5. **Round two must not lend its committee to old barriers** [a]. Cure 4 has answers sign the committee, but not which. A gateway that holds a quorum of retired keys makes barriers under committee 0, at position zero.
   Honest validators of committee 1 verify those, catch up with nothing, and sign. An up-to-date client takes a stale read. *Cure:* an answer names **the lineup's** committee, and round two refuses any but the newest that is open there.

### Floors (step 3)

6. **Whatever names no lineup is under the zero lineup, and must pass the floors** [r, a]. A dated request for a share passes only `check_may_vote` (`requests.rs`). If that stays in version 2, no new life closes it, and Z668 is back.
   Make the lineup an argument of `check_may_vote`, so that none of its eight callers can forget it. Only a vote to open is exempt.
   Conversely, **refuse every other lineup until version 2 is open.** A share under a lineup has no date, so an old recovery's fence would not close it.
7. **"One claim for each seat in that time" can starve a lodging** [a]. L gives a doubter a high claim, and feeds each voter a slightly higher low one as each grace ends. The voter never takes the high one, so a lodging that lists L never ends.
   *Cure:* keep two claims for each seat: the one in its grace, and the highest that waits. That one's grace begins next, so a lodging takes at most two. Show a claim when its grace *begins*, which also bounds what liars can make peers send.
8. **A refusal that carries every claim is an amplifier** [a]. Among 100 it is about 7 KB, from each validator, for any request under the zero lineup. *Cure:* carry only the claims above the lineup that was named, those in their grace included.
9. **The first floor stops every old maker** [a]. A gateway or direct wallet of `806db036` can name only zeros, and seats leave life 0 by themselves. It must get a refusal that it can decode, and that says to upgrade.
10. **A report waits for the floor's record, and lists the locks taken before that floor rose, not before the claim came** [a]. Votes go on through the grace. To mark the count at the claim's arrival drops 8 s of locks, which is `adopts_no_locks` [m].
11. **Rule 10's future turn must outlive the life** [a]. A0 backs X in turn 5 on a fast clock, with B and L, and loses its disk. A1 is admitted with B's report from the future, so it signs no ballot. It reboots, and A2 is admitted on `trust` by C and L.
    That is "a full count without one", so A2 backs Y in turn 5 with C and L: two bonds in one turn. *Cure:* log the highest turn reported. Only time, or a count a or b without it, clears it.
    Among `3f + 1`, count a always needs one of `f` liars. So they can keep each recovered seat from ballots while it pays. That is no more than their silence does, but `status` must show it.

### Counts, words and the anchor (steps 4 to 7)

12. **A new key must count as a jump** [m, `new_key_is_no_jump`]. Cure 14 was checked only with `--alone`, and rule 6 does not list a new key. Standby A1 certifies T with B and L, and dies. The original's store gets a new key, and has `trust_disk`.
    Its generation outranks A1, and the roster's floor hides A1's claim. C and L admit it, and they certify U. *Cure [m]:* it has jumped, so only `--alone` admits it by count c.
13. **A late admission takes the row from a live successor** [a]. Cure 3 moved the taking to admission, with no condition. A1 is admitted and paused. A2 is admitted, takes the row and votes. A1 wakes, and takes it.
    A2 is displaced, and restarts as *lost*, since its log lacks that head. A1 is void. Beside `f` dark no word helps, though A2's disk is whole. *Cure:* swap from the head that the survey saw stand still. If that fails, survey again.
14. **Leaving life 0 stops payments beside `f` silent liars** [a]. They say that they vote, so a seat leaves. It is then out for the grace and 4 s more, and no quorum is left: about 12 s in each turn of 30, for up to 67 turns.
    *Cure [m]:* it takes [a name](keepers-and-names.md#leaving-life-0), and signs under both that and life 0.
15. **`DoubleVote` accuses more honest keys** [r]. Twins may now vote for rivals under different lineups, which the seal hides. Its text must say that it proves a liar only beside two *certificates*.

This reading took minutes, and not hours. It found nothing against the second reading's cures 2, 5 to 8, 10, 11 and 13, or against cure 15's order of final and open, but only by argument.
It did not read founding again. Nothing here was run in the simulator or on real processes, and **these cures have had no reader of their own.**

### What could be simpler

- **One word.** Plain `trust` is the only reason for the jump, for logging that a store has jumped, and for finds 1 and 12. With only `--alone`, a life is any higher random number, and `long_alone_of_4_with_4_lives` [m] covers it with no assumption about order.
  The price is that `trust_disk` would promise that the key has no standby, and a takeover no longer outranks a careless word. Today's traps forbid that, so it is a decision about the product.
- **No doubt without an anchor** would delete count b, as the first draft noted. Count c would still need both rounds.
- **One wait.** The second before a report, the 3 s of count a and the 30 s of rule 14 can all be multiples of `delay_ms` and the grace.
