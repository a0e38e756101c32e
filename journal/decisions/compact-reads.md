# Compact reads, and why a read is not one round

> 2027-01-10, `885eafbe`. **Holds.**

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
| **Barriers in part are pushed at once:** one for the queries with no lock, and one when only those are left that need finishing | Each query was already counted apart | PARTS |
| **`f + 1` witnesses that agree** prove a read | The median already needed every honest answer to be fresh | 17 to 25 ms for quiet accounts, and half the signatures |
| **A binary proof,** in which a witness lists only the words that differ from the one before | It expands to the old proof | BYTES |
| **Proposals.** Validators that have answered sign one root, on counters between their first answer and their ledger | Both ends are within P8's bounds | PROPOSALS |
| **Trees are built only for the proofs that need them,** and a full read starts at once | Gateways are not trusted | See the gateway's table |
| **Recent locks are indexed by recipient,** in a ring of hash chains. A busy account is walked only from where its last pass ended | A lock that was passed over as dormant restarts the walk | SOLO |
| **A gateway puts off forwarding barriers** while results show that validators push them | It forwards after 200 ms, as before | Each validator is spared 67 signature checks a read. Not timed |

@@FIGURES

## What we did not build
- **An update for each query that becomes ready.** Every barrier crosses every link. At 300 batches of reads a second, six updates each would be 20 MB a second at each validator, by arithmetic. So there are at most two.
- **A shorter pace than 80 ms.** For the same reason. It would save a quiet account 40 ms at p99, and cost payments.
- **A signature for each query,** which needs no paths. It is 34 checks a read at the gateway.
- **Proposing from the first answer,** to hide the proposal's trip. It fails for busy accounts, and one near liar spoils it.

## What stands in the way of 500 ms
A shop that takes 100 payments a second nearly always has a crashed sender's lock open at some validators. With 33 dark, nobody can tell that from a hidden certificate, so the read must wait until it is finished.
That is two round trips and a period, between the read's first trip and its last two. Only quicker finishing shortens it, or a read that promises less.

One liar that answers plausibly and then signs no proposal makes a busy account's proof long, and up to 300 ms later.
