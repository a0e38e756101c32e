# U63: The simulator's siege of 100 validators fails

> 2027-01-09, `619b9194`. Rank 3. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model that listed the known bugs of `619b9194`. This page is about the one ignored test that fails.

**How it showed.** Among 100 validators with a 160th of a core each, eight turns brought no checkpoint and finished no payment. No read worked afterwards.

**The cause.** We counted what waited in validator 0's queue of answers. It held 1,004 after one turn, and 4,381 after five.

1. Each validator had the same allowance in any committee, but must verify what all the others let in. They let in about 330 entries a turn, and it could verify 90.
2. A slow fetch gives up its place, so a validator soon had one open at most of its peers. Their votes and signatures for seals waited behind those. But a collector keeps a round for twice `delay_ms`, and a seal lives 17 s. So nearly all came too late.
3. An offer was repeated every 2 s to signers whose signatures were already in that queue. Those copies were about half of it.

**The first attempt.** Padding pays in proportion to the quorum. A validator that has notes lets a backed-up queue drain, for up to 10 s, before it fetches more. And no offer is repeated to a peer whose answer waits.

Each row ran once, and the trials were stopped early. `.` is a checkpoint, `-` a liar's turn, and `!` a lost honest turn. The test needs 8 payments.

| Rules | Turns | Payments |
|---|---|---|
| As they were | `!!!!-` | 0 |
| A price of 2,500 bytes on each signature | `!!!!--` | 0 |
| At most four unread fetches | `!!!!` | 1 |
| Both of those | `!!!!-.-!` | 3 |
| The price on padding | `!!!` | 0 |
| That, and no repeated offers | `!!!!-.-` | 6 |
| Those, and a pause that needs no notes and has no limit | `!!!!-.-!` | 11 |
| Those, and collectors that wait for a backed-up queue | `!!!!-` | 12 |
| **The price, no repeats, and the limited pause** (kept) | `!!!!-.-!` | 6, and a read in 56 s |

A price on signatures also falls on honest finishing. Liars could hold four places. A pause with no limit could stop catching up for good. The change to collectors would touch networks with no gate, and had only this one run.
Two small variations on the kept rules finished 8 and 9 payments: a pause of 2 s, and no urgent polls during it. Each ran once, and that is too near the limit to show a cure, so neither was kept.

That left the test failing, with 6 payments.

**The fix.** The price on padding stays. The pause, the rule about repeated offers, and the short fetches from awaited signers are deleted. In their place:

- **Votes and signatures for seals wait in a class of their own,** with a third of the answers' time. The simulator's slow reader does the same, and charges for each answer as before.
- **A peer whose late answer waits in our own queue is asked for nothing more, and keeps its list.** It used to be asked again, and over half of the time for entries went on second copies.
- **A note ages by its feed's pages,** and not by the clock. It used to expire while the page that listed it was unread, so its entry was fetched again.

We tried these on the siege of sixteen with a 2,800th of a core, once each. A read is given up after 180 s.

| Rules | Payments | A read afterwards |
|---|---|---|
| Votes apart | 44 | none |
| That, without the three old rules | 47 | none |
| Those, and notes that age by pages | 45 | none |
| Or no second fetch | 43 | none |
| Both | 49 | 108 s |
| **Both, and the list is kept** (kept) | 45 | 35 s |
| Both, and slower polls while the queue is backed up | 46 | 6 s |

The fourth, fifth and last rows repeated no offer while a vote waited. Slower polls would also slow reads on a busy network, so they were not kept. To pass over noted entries that have settled, or never to fetch a noted one, gained nothing.

The siege of 100, unchanged, then gave `!!!!.--!`, with 113 payments, a peak log of 1.7 MiB, and a read in 1.2 s.

**What it cost.** While every class is busy, listed gateways get 12/18 of the processor, where they had 12/17. A peer can keep its own answer unread, and is then not asked.

**Its tests.** `one_entry_a_turn_at_each_validator_stops_no_payment`, in `siege.rs`, was expected to fail. `a_peers_vote_passes_its_other_answers_and_starves_none` tests the real queue, and `a_peer_is_not_asked_again_until_its_late_answer_has_been_read` the scheduler.

**The other ignored tests.** No script ran ten of them. `scripts/long-tests` now does, with the checker's measurement. The model's seven and the checker's were run in a release build, and passed.
