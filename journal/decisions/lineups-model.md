# Lineups: what the model checks

> 2027-01-09, `89dbbfa2`. **Holds.** It models [a design](lineups.md) that is now version 2. It runs none of the validator's code.

[`lineups.rs`](../../crates/model/src/lineups.rs) has votes, reads, the three counts and keys. [`ballots.rs`](../../crates/model/src/ballots.rs) has rosters.

    cargo test -p lantern-model --test lineups --test ballots -- --nocapture
    scripts/long-tests long_ three_new_lives

The first is CI's share. It has every counterexample, and took 50 core-seconds on a shared and overloaded machine. The second has the larger rows below.

## Checked

Each row is every interleaving, with `f` liars and one slot. None has two certificates, or a stale read. "Lives" are new ones, shared among the honest keys in every way, and begun in any order.

| What | Seats, and how many lives |
|---|---|
| Twins, and lost or old disks, all at once (count a) | 4 with 6. 5 with 4. 6 with 3. 7 with 3. 8 with 2 |
| Reads | 4 with 4. 7 with 2 |
| New keys, honest or not, one in each roster | 4: two rosters and 2 more lives, or three and 1. 7: two and 1 |
| New keys and reads | 4: two rosters and 1 |
| Doubts and true words, with twins and `f` impaired at once | 4 with 4. 5 with 3. 7 with 3* |
| Doubts with no twins | 4 with 5* |
| Doubts and reads | 4 with 3 |
| Doubts, words and a new key | 4 with 2 |
| One old disk and any lost ones, with no twins | 4 with 4 |
| Roster ballots (`ballots.rs`): no fork | 4 with 3, two drafts and two turns |

\* Lodging, reports and admission are one step there.

That is 1.04 billion states in `lineups.rs`, and 44 million in `ballots.rs`. Each safe case of the first also has a run that admits its lives and certifies, so the rules do not pass by refusing everything.
There are 23 counterexamples for rules that are removed, and 4 for the stated limits. `ballots.rs` has 3 more.

## Added at the second reading

| What | Seats, and how many lives |
|---|---|
| Both words, with the jump, twins at any time, and `f` impaired at once | 4 with 3, or 4*. 5 with 3. 7 with 3* |
| The same, and reads | 4 with 3 |
| A new key on its predecessor's store, with `trust --alone` | 4: one roster and 2 more lives, or two and 1 |
| Any number of lost disks, which reboot before they are admitted | 4 with 4* |

That is 302 million more states, and 4 more counterexamples. The jump is modelled as: no other store's life lies between a store's own two.
The attacker may still leave a seat out, since lineups are unsigned. No honest maker does.
Doubts with twins among four, with five lives, did not finish in nine minutes.

## Added at the third reading

| What | Result |
|---|---|
| Two lost stores jump from one floor, and a restart passes the other's claim before any peer has it (`jumps_tie`) | Two certificates, among 4 with 3 lives |
| Plain `trust` counts on a store that has a new key (`new_key_is_no_jump`) | Two certificates, among 4 with one roster and 1 more life |
| Both words, and a new key that is a jump | Holds among 4, with one roster and 2 more lives |

Both flaws hid in what the model took for granted. It assumed the order that the jump was meant to give, and it had tried a kept store only with `--alone`.
It still assumes that order. The random lengths that now give it are only argued.

## The move into the workspace

The models were first two programs of their own. They now share [one search](../../crates/model/src/attack.rs), but not the other models' `stateright`.
The attacker first picks a goal, and a case has up to tens of thousands of those, mostly with few states. A checker with its own threads for each would not suit that. It was not tried.

The split changed no rule. Every safe case in CI that the first programs also had visits exactly as many states as it did there. So do the ballots, and the 17 long cases of 22 that were run again.
Time ran out before `long_two_keys_of_7`, `long_words_of_4`, `long_words_of_7`, `long_words_and_reads`, `long_words_and_a_kept_store`. Their results are from the first programs.
The workspace's overflow checks found one slip: a shift by a later key's life, in a test that only the flaw `NoJump` used. It changed no result.

## Taken on argument

- The gifts to the attacker at the top of `lineups.rs`. A lock stands for a settled slot too.
- A report is one step. So is the lodging of a lineup.
- Above four seats, a doubt's old disk stands for a lost one.
- A pair of lineups that one process must both sign is skipped, as are states in which a needed signature is already refused. Ten cases were once run with `prunes` off, which searches those states, and agreed. CI does that for three small ones.
- `lineups.rs` tells states apart by a hash of 128 bits.

## Not checked

- **Liveness:** the survey, the grace, and giving way.
- **That a life has one history.** [Two other models](keepers-and-names.md#the-models) check that. `limit_clone_keeps_its_life` shows what happens if it fails.
- Checkpoints, shares, lanes, runs, balances, paging and the following of feeds.
- Ballots together with doubts or new keys. Several keys in one roster.
- The upgrade, and founding again. Stale clients, and a key that is stolen after it retires. Taking the row at admission. Reports from future turns.
- More than eight seats, or `f` above 2. Doubts among seven with more than three lives. One draft passed four lives among four until the model could end a process, so a missing step is the likeliest gap.
