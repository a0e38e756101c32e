# U63: The simulator's siege of 100 validators fails

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.** No network runs the gate.

**Who found it.** A model that listed the known bugs of `619b9194`. This page is about the one ignored test that fails.

**How it showed.** Among 100 validators with a 160th of a core each, eight turns brought no checkpoint and finished no payment. No read worked afterwards.

**The cause.** We counted what waited in validator 0's queue of answers. It held 1,004 after one turn, and 4,381 after five.

1. Each validator had the same allowance in any committee, but must verify what all the others let in. They let in about 330 entries a turn, and it could verify 90.
2. A slow fetch gives up its place, so a validator soon had one open at most of its peers. Their votes and signatures for seals waited behind those. But a collector keeps a round for twice `delay_ms`, and a seal lives 17 s. So nearly all came too late.
3. An offer was repeated every 2 s to signers whose signatures were already in that queue. Those copies were about half of it.

**The fix.** Padding pays in proportion to the quorum. A validator that has notes lets a backed-up queue drain, for up to 10 s, before it fetches more. And no offer is repeated to a peer whose answer waits.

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

**What is left.** The test still fails, with 6 payments. Even one entry a turn at each validator takes 77% of this processor, and polls take over 21%. So payments finish mostly while the gate is shut. The cure that we expect is to read votes and signatures ahead of fetched entries.
A lead: once a checkpoint is three turns overdue, collectors' certificates pay their whole size. In the trials validator 0 then turned away 200 to 400 entries in a turn, where it had been 30.

**What it cost.** Nothing with the gate off. With it on, a validator that has notes may begin a fetch 10 s later.

**Its tests.** In [`siege.rs`](../../crates/sim/tests/stocks/siege.rs), `a_siege_of_sixteen_starved_validators_lets_payments_finish` finished 1 payment before the fix, and 79 after it. It does not tell the three changes apart. `one_entry_a_turn_at_each_validator_stops_no_payment` is expected to fail.
The siege of ten went from about 20 payments to 47, and that of 31 now makes a checkpoint in all twelve turns.

**The other ignored tests.** No script ran ten of them. `scripts/long-tests` now does, with the checker's measurement, and expects this siege to fail. The model's seven and the checker's were run in a release build, and passed.
