# Compact reads, and why a read is not one round

> 2027-01-10, `4881ba75`. **Holds.**

## The problem
At full size a read's p99 was 1,606 ms, its proof took up to 56 KB, and a gateway served 11,200 a second. The aims were 500 ms, 6 KB and 50,000.
A validator also went over every recent lock for each group of reads, which held up payments for as long as 23 ms.

## One round is unsound
We set out to shape a read like a payment. A gateway proposes counters, and each validator signs them unless it differs or has an open lock.
One signer is an honest voter of any certified payment, so it has that payment locked or settled.

But it may be another signer for each payment, and a counter is only a sum. Among four, let two payments of 5 be certified, with the liar and validator 2 voting for both.
Validator 0 has voted for the first and settled it, and validator 1 the second. Both say 5 and have no lock, so with the liar they prove 5, and not 10.
[The model](../../crates/model/src/proposals.rs) finds that, as `OneRound`. A hash of each account's set of credits would mend it, but must then be in every row and checkpoint, and cost every payment a hash that resists collisions of sets.

**It would have gained little.** The longest triangle is 235 ms, and the longest round trip 220. And it would not have served accounts that have just been paid, which are those that people read.
The time went elsewhere: a quiet account waited up to 600 ms for the busiest one in its batch.

## What we built
The two rounds and their argument stay.

| Change | Why it is safe | What it gains by itself |
|---|---|---|
| **Barriers in part are pushed at once:** one for the queries with no lock, and one when only those are left that need finishing | Each query was already counted apart | A quiet account no longer waits for a busy one. We have no run with only this off |
| **A binary proof,** in which a witness lists only the words that differ from the one before | It expands to the old proof | 4.7 KB at the median below, with no proposal |
| **Proposals,** in reads of over 128 queries. Validators sign one root, on counters between their first answer and their ledger | Both ends are within P8's bounds | A proof is 4.7 KB however validators differ, for 200 ms more |
| **Trees are built only for the proofs that need them,** and a full read starts at once | Gateways are not trusted | Not timed apart. See the gateway's table |
| **Recent locks are indexed by recipient,** in a ring of hash chains. A busy account is walked only from where its last pass ended | A lock that was passed over as dormant restarts the walk | No pass over all locks. But at full size the index took 4.6% of the rules' thread, and passes another 4.6%. We did not time it against the old pass |
| **A gateway puts off forwarding barriers** while results show that validators push them | It forwards after 200 ms, as before | By count, 67 signature checks a read at each validator. Not timed |

## Our wrong guess: `f + 1` witnesses
Every honest answer is fresh by itself, so `f + 1` that agree prove a read. `885eafbe` did that. Proofs were 2.3 to 2.5 KB, quiet accounts were 17 to 25 ms quicker, and a proposal needed only the nearest third, for 75 to 90 ms.
But such a proof needs no honest signature. So one retired key beside `f` liars fooled a reader that had missed the roster ([Z4600](../bugs/Z4600-a-retired-key-and-f-liars-prove-a-balance.md)). The model had one committee, and could not show it. A second model found it by reading.

## Figures
**The simulator,** by `waits validators=100 seconds=3`: 33 dark, four regions and gateways, and work that takes no time. Shops have crashed payers. Each is one run, in ms.

| With | Quiet, p50 / p99 | Shops, p50 / p99 | Proof's bytes, p50 / p99 |
|---|---|---|---|
| `reads=100` | 340 / 380 | 657 / 836 | 4,540 / 4,738 |
| `reads=2500` | 349 / 397 | 670 / 846 | 4,720 / 6,133 |
| That, and `proof_bytes=6000`, so that it proposes | 348 / 397 | 869 / 1,052 | 4,720 / 4,720 |

The last row is why a proposal is kept for proofs that might pass 24 KB. [Before](reads-under-attack.md), all reads together had a p99 of 841 here, so **the slowest reads are no quicker.** One in six is of a shop, and the lab reads more of them, so its proofs will be longer.

**One gateway,** by `lantern-lab requests --validators 100 --played 20 --tls --wallets 260000 --seconds 5 --cores 6 --connections 4800 --reads PERCENT --rate R`. Each is one run, on a busy machine.
The last three are of a build with debug assertions. A rate is the reads made, over 5 s and the longest wait.

| Build | Accounts that differ | Offered | Served a second | The gateway's µs | Bytes to a wallet |
|---|---|---|---|---|---|
| `61dad17d` | None | 20,000 | 11,900 | 326 | 66,729 |
| | 10% | 10,000 | All | 330 | 66,565 |
| With `f + 1` | None | 50,000 | 40,700 | 103 | 2,922 |
| | 10% | 50,000 | 29,900 | 120 | 2,922 |
| Now | None | 50,000 | 33,300 | 127 | 5,133 |
| | 10% | 30,000 | 21,100 | 166 | 5,133 |
| | 10% | 10,000 | All | 208 | 5,128 |

**So 50,000 is not shown.** The machine allowed 20,000 open files, of which a gateway lets a quarter be new connections, and the lab opens all at once. That is also why the played delay is only 20 ms. We did not separate that bound from the cores'.
Over a wide area, 50,000 reads a second hold 20,000 requests open, and `max_connections` is 12,288 by default.

**At full size,** one run of `9e631e92`, which had `f + 1`, gave a median of 455 ms and a p99 of 1,409, at 300 reads a second.

## What we did not build
- **An update for each query that becomes ready.** Every barrier crosses every link. At 300 batches of reads a second, six updates each would be 20 MB a second at each validator, by arithmetic. So there are at most two.
- **A shorter pace than 80 ms.** For the same reason. It would save a quiet account 40 ms at p99, and cost payments.
- **A signature for each query,** which needs no paths. It is 34 checks a read at the gateway.
- **Proposing before a quorum has answered,** to hide the proposal's trip. It fails for busy accounts, and one near liar spoils it.

## What stands in the way of 500 ms
A shop that takes 100 payments a second nearly always has a crashed sender's lock open at some validators. With 33 dark, nobody can tell that from a hidden certificate, so the read must wait until it is finished.
That is two round trips and a period, between the read's first trip and its last two. Only quicker finishing shortens it, or a read that promises less.

One liar among the first quorum makes a large read's proofs long. If it answers plausibly and then signs no proposal, they are also up to 300 ms later.
