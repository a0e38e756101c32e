# Images: what stops a machine that comes back

> 2027-01-10, `61dad17d`. **Holds.** A fresh reader found that [a restart forgot a pause](../bugs/Z4622-a-restart-forgets-a-pause.md).

## The problem

Four double spends were left under version 2: [V1a](../bugs/V1a-a-witness-vouches-for-an-old-disk.md), [Z4300](../bugs/Z4300-a-word-leaves-the-last-life-open.md), [U3](../bugs/U3-anchor-and-disk-go-back-together.md) and [Z400](../bugs/Z400-a-restored-row-and-a-whole-copy.md). [A judge](../runs/checking-the-proofs-again.md) had refused a part of three proofs.
They have one cause: **an old copy goes on in its life, though something that it can read shows, or could have shown, that time has passed.** It can read three things: its clock, its row and its peers.

We looked for one rule, and there is none short of "every start and every pause takes a new life", which stops payments beside `f` dark validators. So each of those three now says all that it can. What is left is an image for which none of them differs.

## A pause is a break

With no anchor, 8 s between two inputs, by either clock, is a break. The process signs nothing until `n − f − 1` peers have answered a survey, as at a restart. It compares their positions with where its log ended at the pause.
That is the grace of a claim, so there is no new constant. An ordinary input pays two subtractions, which we did not time. A true pause pays a round trip.

| Option | What came of it |
|---|---|
| Shut the log's gate, as an anchor's break does | Built first. It holds reports too, and three older traps stalled: a voter that woke among two doubters needed their answers to count, and they needed its report |
| Let its reports through | A snapshot's report lacks the lock, so a lost disk forgets it too |
| **Refuse, and report as one that doubts** | Kept. Count b is made for peers whose disks may be old. All the older traps pass unchanged |
| Count a clock that is set back too | No snapshot looks like that, and two older traps pay at that very moment |
| Load the store again, as a restart | It takes as long as a start, for each pause of a virtual machine |
| Count a long silence of peers as a pause too | It breaks P5 for validators that cannot reach each other |

**The cost.** A validator that wakes while it reaches too few peers, even through gateways, gives no vote until it does. Version 1 has no such rule.

## A word deletes the last row

A word admits a life that only `n − f − 1` peers know of. The one other thing that the last life reads is its row. So the store keeps each anchor's URL, sealed under the key, until a life is admitted ([`former.rs`](../../crates/node/src/former.rs)). A start that has a word first deletes the key's row at each former anchor.
If it cannot, or if that row is ahead of the store, only `trust --alone` counts.

| Option | Why it lost |
|---|---|
| Have the word promise that no snapshot returns, as before | That made the word false, and left the double spend |
| An option of `lantern trust` that names the old URL | It is safe only for those who remember it, and `trust_disk` has no command |
| Delete the row at every change of anchor | Counts a and b need no help, and a dead database would slow each such start by 5 s |
| Delete it unread | A second address of the same database is a former anchor too, and its row may be the only sign that the disk is old |

## The stamp holds the files' identity

The row's stamp now also hashes when `PG_VERSION` last changed, which no copy can keep, and likewise `backup_label.old`, which every start from a base backup leaves.
That takes `pg_stat_file`. **A role without it gets the server's time of start in their place,** so that every restart counts as a restore. That is slower, and safe.

| Option | Why it lost |
|---|---|
| A function that `anchor setup` installs | It needs a superuser just as the grant does, and is more to audit |
| An unlogged table, or the statistics | A crash empties those as a backup does |
| A replication slot | A copy of the files keeps it, and it needs a greater right |
| Believe the row if the role may not look | That is the unsafe default |

**The cost.** A hosted database may not allow the grant. A `chown` of the files counts as a restore. So does going back to 0.2.0, once. Each request makes a few more calls of `stat`, which we did not time.

## The models

    cargo test -p lantern-model --test lives

| Model | States | Counterexamples |
|---|---|---|
| [`images.rs`](../../crates/model/src/images.rs): these three rules, and floors from claims that are only shown | 221,917 | 5 for rules that are removed, and 3 for limits |
| [`witnesses.rs`](../../crates/model/src/witnesses.rs): a witness that knows only a length, lost stores, and a keeper that lapses | 992,516 | 5, among them [Z4302](../bugs/Z4302-a-witness-follows-a-lost-store.md), its first fix, and [Z4308](../bugs/Z4308-a-witness-knows-only-a-length.md) |

**The first found a hole in an earlier fix.** We had believed that a dark peer is safe once it has been shown the new claim. But it may have voted for the rival before that, and a machine that wakes then needs only to add its own vote. The rule for pauses closes that, unless the clock shows nothing.

`witnesses.rs` has one vote, one new life and logs of three records. It also held once with four, in 6.1 million states. `images.rs` leaves out a paused process's reports, which only a trap checks.
