# Exact cuts: a design for L2 that lost

> 2027-01-10, `806db036`. **A record.** It was tried on that commit, and not built. [Small proofs](../decisions/small-proofs.md) were built instead.

Validators choose one exact cut for each checkpoint, by ballots like the rosters'. Its state is a function of the parent and that cut. Payments then go on under an endless stock.

**It lost for two reasons.** Those ballots are a Byzantine agreement, which orders no payment, but the brief rules it out. And reads wait for as long as an attack lasts. We found no bounded design without agreement.

A model wrote it, and tried it in the simulator only. The trial added about 1,200 lines, failed 17 traps, and is not kept. [M] is measured or modelled, [r] is read in the code, and [A] is argued.

## Rules

An entry is *live* until the snapshot holds all that it certifies. `T` is a turn. The quota `Q` is `checkpoint_bytes`. The cap `C` is `3Q`, or `16Q` for a million a second.

**Choosing**

1. [M] A **cut** names its parent, a time, and entry ids. An honest proposer names its live entries, oldest first, up to `C` bytes. It skips none.
2. [M] When a checkpoint is due, or `f + 1` others have signed, each validator signs **free** for this parent and turn, unless it is bound. A quorum is a **release**.
3. [M] The proposer offers a new cut with this turn's release. Failing that, after `T/10`, it offers the best bond's cut again. There are no backups.
4. [M] A validator takes one offer a turn, and none that rivals its binding. It fetches the list by hash, and what it lacks into the **stage**, which holds one cut. Nothing staged is settled, logged or listed. Any backer serves it. [A] The stage is on disk, in `C` bytes of reserved room.
5. [M] It **backs** the cut once it holds every entry, if that adds a transfer. A quorum is a **bond**. [A] The cut names one such transfer, so that the check reads one chunk.
6. [M] On this turn's bond it **commits**, if it holds the cut. That binds it, and pins the stage. A quorum is the **decision**. Only a later release, or a later bond for a rival, unbinds it.
7. [M] It logs each ballot first, never signs for an earlier turn, and repeats itself each `T/10`.
8. [M] After six turns with no decision, turns last `4T`.
9. [A] Count turns, and do not read them from the clock. The next opens when this one has timed out or has made its checkpoint, and a quorum says so. Proposers follow one fixed order. Otherwise liars time their folds to cover honest turns.
10. [M, in the model] A fenced report carries its sender's turn, and its bond or last decision. It counts only once the asker holds that cut, or a proof that beats it. The asker is then bound, and signs only in later turns.

**Computing**

11. [M] After the decision, a background job loads the parent into a second ledger, and applies all that it can of the cut. Its signature needs no deadline, fence or memory.
12. [M] Only then are staged entries settled and logged, with their own bytes and dates. One that the state does not use is dropped. [A] Of one that it uses in part, take in only that part, and do not count its id as held.
13. [M] A validator that missed a checkpoint downloads it. [A] Keep recent decisions, so that it can fold instead.

**Pruning**

14. [M] The snapshot lists the live entries before `covered`. They **keep their indexes**, are replayed first, and are listed to every follower whose cursor is before them. [A] When room is needed, the store rewrites an old segment with the other records emptied.
15. [M] Short of room, a validator compacts against its own snapshot, with nobody's help. [A] Also after an install, on the genesis, and when nothing is new.

**Taking news**

16. [M] An entry's **waste** is its bytes, plus 700 for each signature, less 192 for each new transfer. **Traffic** is a listed gateway's own batch, or the first certificate for a batch just voted on, within 8 KiB plus 192 bytes for each new transfer.
17. [M] With `Q` of live waste that is not traffic, a validator fetches from no feed, and answers `Busy` to other deliveries. It still votes, takes traffic, and stages cuts.
18. [M] A checkpoint is due at `Q/2` of live waste, traffic included. So an honest feed reaches `Q` only if checkpoints are overdue.
19. [M] Over its quota, a restart with a whole disk joins without following feeds. A recovery or a doubt has no quota, as today.

**Why it holds.** A decision binds `f + 1` honest holders. So no release or rival bond follows, and its entries stay available. A prefix of a feed funds all that settled from it, and has about `Q` of waste at most. So every honest turn makes a checkpoint, which frees up to `C − Q` of traffic.

## The bound [A]

Every honest signer must fetch and verify `Q`, and any traffic that it missed, within `0.8T`. With `k ≤ f` liars' turns in a row, a fold of `F`, a state of `S`, and a log that grows by `λ`:

    wait  W = (min(k, 6) + 2) × (T + F) + max(k − 6, 0) × 4T
    disk  D = 2S + Q + C + λW

With that disk no vote stops. With less, but room for `2S + Q + C`, votes pause for at most `W`. The stock's size is in neither.

| 100 validators, 40 million accounts, `T` = 30 s | 150,000/s | 1,000,000/s |
|---|---|---|
| `λ`; `Q`; `C` | 26 MB/s; 1.6 GB; 4.8 GB | 169 MB/s; 1.6 GB; 26 GB |
| Fetching `Q` in one turn; in `4T` | 67 MB/s and 2.5 cores; a quarter | the same |
| A minute's list of ids | 1 MB | 3.8 MB |
| [M] Folding a minute, one thread, no disk | 9 to 11 s | 38 s |
| [M] The fold's memory | 2.7 GiB | 2.7 GiB |
| `F`, as assumed below | 15 s | 60 s, decoding on a second thread |
| `W` and `D`, `k` = 4 | 4.5 min, 17 GB | 9 min, 122 GB |
| `W` and `D`, `k` = 33 | 60 min, 104 GB | 66 min, 700 GB |
| Reads after the attack ends, `n(T + F)` at worst | 75 min | 150 min |

**Costs without attackers.** The fold takes 0.5 to 0.6 µs a transfer, and about 0.13 µs and 71 bytes an account. That is 26 GiB at 400 million. Small batches make checkpoints due sooner: in every turn at 500 a second. A laggard that lacks over `Q` of waste gains `Q` for each checkpoint, and nothing while over `f` are down.

## The strongest attacks

1. **Keep everyone at the quota.** Fresh padding needs no stock. [M] Payments go on, but reads wait until it ends, and then for the logs to drain. [A] So do recoveries, withheld receipts, and wallets that read before they pay. **L2 is thus narrowed to P7, P8 and P9.**
2. **Outrun the slowest honest signer.** With `f` silent, if it cannot fetch `Q` in `4T`, no checkpoint comes and the disks fill. [M] Votes then stop again. [A] Attackers' own unpadded traffic adds to that fetch, and to `λ`.
3. [A] **Wait for more than `f` reboots** during the first attack. Doubters must follow every feed, and sign no ballots. That is Z10 again.

K9 and J4 do not change: no checkpoint frees a lock. Unpadded stock is priced as in K9.

## The trial [M]

Only the simulator and its libraries build with it. No real process ran.

- All five tests of `stocks` pass, with only `should_panic` removed. Both open attacks give `.!...!...!..`, with a quota that never binds.
- Z10's and Z12's tests in `over_budget.rs` pass with a quota of 4,100 KiB. The set-up's check that the disk had filled is removed, and a check that the ledgers come to agree is added.
- 3,800 seeds had no violation: 1,000 plain, 400 with a quota of 1 KiB, and 300 each of eight other kinds. Two seeds failed on earlier steps, and led to rules 8 and 18.

In `siege`, strangers and liars' feeds pour different padding on every honest validator in every second. `.` is a checkpoint, `-` a liar's turn, and `!` an honest turn with none. Sizes are scaled down, and each row ran once.

| Scene | Turns | Seconds with a payment | Peak log |
|---|---|---|---|
| 4, today | `.!-!!!!!-!-!!!!!!-!!` | 13 of 600 | 18.2 of 16 MiB |
| 4 | `..-.....-.-......-..` | 600 of 600 | 5.9 MiB |
| 4, no quota | the same | 168 of 600 | 20.8 MiB |
| 4, hostile proposers and restarts | 60, no honest one lost | 1,782 of 1,800 | 5.3 MiB |
| 4, a fold of 100 s | one in three or four | 600 of 600 | 7.1 MiB |
| 10, today | none in 20 | 16 of 600 | 18.2 MiB |
| 10, hostile proposers and restarts | `--.............-..-.` | 590 of 600 | 3.6 MiB |
| 31, today | none in 12 | 3 of 360 | 6.8 of 6 MiB |
| 31, hostile proposers | `....--.....-` | 360 of 360 | 3.0 MiB |
| 100, hostile proposers, no liars' feeds | `......-.-.` | 300 of 300 | 3.3 of 6 MiB |
| 4, signers that take 2.6 turns to fetch a quota | 3 in 40 | 1,200 of 1,200 | 10.2 MiB |
| 4, signers that take 6 turns | **none in 60** | 1,515 of 1,800 | votes stop |

After the attack, a read took 93 s among 4, 158 s among 10, and 198 s with the slow fold. Among 31 and 100 it was tried for only 9 s, and failed. Today none came in 1,080 s among 4.

| Honest outage, 21 MiB of news, three seeds | Today | Trial | With 16 quotas of waste, on an earlier step |
|---|---|---|---|
| Over `f` down | 3.3 to 3.7 s | 3.1 to 3.6 s | not in 300 s |
| A laggard beside `f` dark | 1.3 to 1.5 s | 1.4 to 1.5 s | 3.5 s |
| One holder beside `f` dark | 3.5 to 3.8 s | 3.4 to 3.7 s | 146 s |
| The same, after all restart | 3.2 to 3.3 s | 3.2 to 3.5 s | 56 s |

The last column is how the earlier designs failed. Here it takes over 1.5 GiB of waste since the last checkpoint, which is twice what makes one due [A].

**`traps`: 493 pass, and 17 fail.** These causes are by reading.

| Tests | Cause |
|---|---|
| 6 | They expect a checkpoint with no new transfer. One of them, in `trickle`, needs rule 15 on the genesis. |
| 4 | Their set-up forbids a checkpoint before the turn's start, so their attacks did not run. |
| 3 | They play the old cuts. |
| 1 | Z12's, at the default quota. |
| 1 | **Real:** a liar's clock fences cut 7 checkpoints to 3. |
| 2 | Not traced: 5 checkpoints where 4 are allowed, and a copy that holds locks which its test expects to be gone. |

**The trial lacks** every [A] rule. Its stage is in memory and outside the budget: it peaked at the cap. It runs a whole fold to check rule 5. Its reports carry a bond, but count before the cut is held, and it keeps the clock fence. The siege signs its stock in the voters' names, so that leaves no locks.

## The models [M]

The model has four validators, one of which lies.

- The lattice rule for each parent forks in six steps. Over all parents it is safe in 2.9 million states, but with a cap it is stuck for ever in two steps.
- The ballots choose one cut, keep it held, and are never stuck: 6.8 million states for three turns, and 3.0 million for two turns with a lost disk. Each of seven rules has a counterexample when it is removed.
- Three turns with a lost disk ran out of memory. There is one parent, and two cuts.

## The fold [M]

One thread, on a busy machine, with the real ledger, records and chunks. No disk, sorting or new account was timed. There are 40 million accounts, and memory grew by 2.7 GiB.

| Transfers | Load | Decode | Apply | Encode and hash | In all |
|---|---|---|---|---|---|
| 9 million, two runs | 3.4 to 4.6 s | 200 ns each | 297 to 411 ns | 1.3 s | 9 to 11 s |
| 60 million | 3.9 s | 188 ns | 361 ns | 1.3 s | 38 s |
| 9 million, no prefetching, two runs | 3.7 to 5.6 s | 200 ns | 1,060 to 1,163 ns | 1.3 to 1.7 s | 17 to 19 s |
| 60 million, no prefetching | 6.1 s | 206 ns | 1,447 ns | 1.3 s | 107 s |


## What lost on the way

The first sketch was a lattice of exact sets, with reserved room and a line on the disk. Its exact sets and its fold stayed.

| Option | Why it lost |
|---|---|
| Sign only a superset of what was signed **on that parent** | It forks [M]. `{a}` and `{a, b}` both become checkpoints on one parent. Then `{a, c}` is signed on `{a}`. |
| The same over all parents, with a cap | Two messages stop checkpoints for ever [M]. A liar has two signers sign different sets, whose union is over the cap. |
| The same with no cap | It is safe [M]. But one lying turn forces 67 full cuts on everyone [A]. |
| One certified set a turn, and the union of those | Each lying turn adds a full cut, and the next honest turn must fetch them all. To drop one needs a quorum's word that it will never count, which is agreement [A]. |
| Fetch what a cut names into the log, from reserved room | Each lying turn leaves junk that honest cuts must then carry [A]. Settling even a *chosen* cut whole filled the disks after three such turns [M]. |
| Exact cuts with no quota | Every honest turn succeeded, and votes still stopped for over 400 s of 600 [M]. |
| A line on the disk in place of a quota | A feed then holds more junk than a signer can fetch in a turn [A]. |
| Cuts that put traffic first, or name only what a quorum holds | An attacker funds one account by a different private credit at each voter, and pays once in each honest batch. Without those credits no batch is wholly held, so none is pruned [A]. |
| A quota with today's cuts | Everyone stops at different junk, and no two states match again [A]. |
| Counting on the stock to run out | While votes go on, fresh padded batches need no stock [A]. |
| Ledger minus undo, from the log | It saves the second ledger, and most of the fold's time. But for a set with gaps, or with parked transfers, the result depends on what else the signer holds. After a decision, any disagreement is a halt for good [A]. It could return at 400 million accounts, as a faster way to the same function. |
| Logging leftovers again | It needs their room twice at each checkpoint. It also moves them past positions that reads and recoveries rely on [r]. |
| Ranges of the proposer's feed | Signers do not remember peers' lists [r]. Ids take 1 to 4 MB a minute [A]. |
| Storing only certified runs, or refusing long shortfalls | With 34 clean honest votes, 33 liars' votes alone make a valid receipt of 1,086,512 bytes [M]. To forbid that would void receipts that verify today. |
| Ballots with no release | A liar shows a bond whose entries nobody has. A proposer cannot tell whether an honest validator is bound by it [A]. |
