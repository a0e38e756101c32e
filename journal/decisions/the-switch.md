# The switch: version 2 in real processes

> 2027-01-10, `007034b4`. **Holds.**

[Lineups](lineups.md) ran only in the simulator. This is step 7 of their build order: what a process and its operator needed, and what real runs showed.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| When does a store become version 7? | When version 2 opens, just before its first record | At the first start of this build, as for earlier formats. 0.2.0 reads only 6, so nobody could have gone back a release during the rolling upgrade, though nothing new was written yet |
| How does a command know the version, with no ledger? | From the genesis, `rosters.json`, or that label | Reading the log's rosters decodes all since the checkpoint, which is gigabytes at full load. The price: a lost disk, with a changed anchor and a folder that lacks the roster, is refused, and told to fetch it |
| Who makes the anchor's table? | The validator, if it is missing | `anchor setup` first. A missing table once meant a wrong one, and so a second anchor. Now an empty row vouches for nothing, and costs a new life |
| When is a copy marked as at home? | Once it votes, durably | When it took the row. A crash just after that lost the need to jump |
| May `trust` overrule the witness? | Unless that shows the store to be old | Never, as before. But a whole store now doubts too, after a twin's claim or a change of anchor, and beside `f` dark it had no way out |
| Where does `lantern status` get a life? | From the gateway's lineup, as text | From the feed's incarnation. A seat that leaves life 0 keeps its feed, and a life can pass 2⁵³ |
| A caller on wire 5, once the zero lineup is closed | It is told `Invalid(Version)`, and the validator counts and logs it | `Fenced` says to issue a new batch, which would never help |

## What the real tests found

- **An anchored founder doubted after a reboot.** Keepers gave a founder its life only on the witness's word, so three of four that were founded with anchors, and rebooted, waited for the fourth. Taking the row's word as well would let a store that dropped its anchor, and a clone that kept it, share life 0.
  So a founder with an anchor gets life 0 from that row alone. The simulator had missed it, since its founders always have the word.
- **`home` made old tests weaker.** Each rolled a disk back by copying files, which every store now notices. They keep `home` now, as a snapshot would.
- **One voter made a reboot of all wait for its graces.** Count b needs every peer, and a voter reports only once its floors have risen. In `power-cuts.toml` the liar never reboots, so admission took 23 s, and cuts come every 11.
  A voter now skips the grace, for one hop, once more than `f` seats have a claim waiting there, since no quorum is then left to void. Liars alone cannot bring that about, and names do not count.
  A first try with no memory failed its trap: the last claims came just after the others had been raised. Asking peers whether they vote lost too, since a voter does that only every 5 s.

## Runs

All were on four cores of a shared machine, with a debug build. Its load was 60 to 360 on 32 cores, and compilers ran on those four too. So they show safety, and little about time. The outside check excused only `P8/undecided`.

| Run | Result |
|---|---|
| The check, `-upgrade-from` 0.2.0, seed 1: anchors, a shop and indexers, a roster to version 2, a twin, a wipe, a change of anchor | **Failed once,** on `D2/indexer-denies`. A wiped indexer still said "not yet" after 65 s, where 60 are allowed. It was whole some 15 s later. All else held over 140,329 transfers, the slowest payment took 5.6 s, and each honest seat left life 0. It was not run again |
| The check, the three twins, seed 2 | Held, over 30,701 transfers |
| The check, CI's two plays | Held |
| The check, seed 3: an old machine, old memory and a restored anchor, and an old disk | Held, over 21,106 transfers |
| `power-cuts.toml`, no anchors, before the grace was skipped | **Failed** P5. Nobody was paid from second 4 to 42, or from 65 to the end. The other promises held |
| The same, with the grace skipped | **Failed** P5. A reboot of all took 3 to 7 s where it ended, and 311,587 of 396,021 were confirmed, against 110,244. But nobody was paid from 66 to 98, through three cuts. The cores were full, and the fickle liar may have withheld its report: we did not tell those apart |
| `upgrade-one-machine.toml`, with 0.2.0's lab. It asks for ten cores | **Failed** P5: the cores were full, and 2,700 of 7,500 a second settled. The other promises held. It opens no roster |

Not run: the check's whole timetables, with and without `-anchor`.
