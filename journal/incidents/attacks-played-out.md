# Attacks that we had only reasoned about

> 2027-01-01, `64ef0d0`. **Holds.**

`docs/security.md` listed several attacks as "not played out". We played them in the simulator. The tests are in `crates/sim/tests`.

## Fences against cuts
A validator may ask for a fence over anything 3 s old, and a signer checked its fence again once it had caught up with a cut. So one Byzantine validator
cut the lag that a checkpoint tolerates from 10 s to 3 s. With one needed signer 5 s behind, nine turns made 5 checkpoints without the fences, and none with them.

The second check is needed: a recovering peer relies on our report to cover every state that we will sign for an older cut. So the *fence* now waits, and is
refused as early while such a cut is being settled. That delays a real recovery by ten seconds or so at worst. Giving fences a longer delay of their own would have delayed every recovery.

## Keeping the room for parked batches full
It worked (`traps/crowding.rs`). A validator that lacks one predecessor was handed padded batches that follow it, by a stranger or through one Byzantine
feed. It then dropped every gateway's certificate, even those that it could settle at once, and under load it would have stopped voting.

One limit covered all three ways in. Now fetched entries are counted apart, and deliveries are refused at half of the limit. The total is the same.
We rejected dropping only the certificates that would park, since the attacker can put one such transfer in every honest batch.

## Old entries against a cut
It worked (`half_a_gigabyte_of_old_entries_spoils_no_cut`). A validator kept every entry that held no news, in case a cut named it, up to 400 MB. A stranger could fill
that, which pushed out the one that mattered. A delivered entry without news is now neither kept nor marked as known. If a cut names it, it is in the proposer's feed, and is fetched.

## The silent proposer
It worked, in one honest turn of seven, with 61 validators (`a_stream_of_entries_that_liars_never_send_silences_no_proposer`). A proposer stays silent while most peers
are ahead of it. Just before its turn it asks everyone for what is overdue, but it did so only if it was fit to propose. With a new entry every 500 ms, each stalled by a
different liar, it never was. We deleted that condition. The price is that a real laggard fetches duplicates for the six seconds before its turn.

Our first three plays failed to do any harm, and we nearly called the attack impractical. They used receipts, which some honest validators listed under another id.

## Sources that list first, and then stall
A source's claim on an entry lasted 2 s, and one that answered just before then was not even rested. With three of ten validators doing so, an entry that a
validator had missed took 1,979 ms in 18 trials of 20, and every read waits for such entries. A shorter claim for all would duplicate the large fetches of a real laggard.
So the claim lapses after 500 ms only towards peers that list at most 16 entries which we lack. The median is now under a second.

## Strangers' reads
Room for reads was 2,048 requests of up to 1,024 queries, and the connection with the most lost its oldest. With 256 connections of ten reads each, that was the honest
gateway. Room is now counted in queries, listed gateways have their own, and the rest is shared by address.

## Feeds made slow to follow
A follower rested any source whose entries held no news, to bound what Byzantine sources cost it. But an attacker can make an honest source list such entries: it
gives that source a payment's certificate in a padded batch, and everyone else a plain one. The tests are in `traps/waste.rs`.

| Play | Before | After |
|---|---|---|
| 31 validators. Twelve padded batches at an honest source, and at each of ten others | 3,115 ms to follow the honest one | Under 1 s |
| 100 validators. 2,500 parts of one batch at one source | 8,544 ms | Under 5.5 s, which is paging |

We looked for a way to tell an honest source's waste from a liar's, and each fell to a patient attacker: the batch's time of issue can be backdated, and batches with a
recently settled transfer can be saved up behind a contested slot. Then we asked what the rest was *for*. The node already charges each peer for its time, and a liar can
send bytes unasked. What was left is memory: waste is remembered in case a cut names it. But a cut names only its proposer's entries. So the allowance now decides what is
*remembered*, and no longer how fast a feed is followed.

## A large batch for each transfer
Reading for the last section showed something worse. An entry that settled one transfer was counted as one, though it pinned its whole batch for 16 s. A batch certified a
transfer at a time, or a stock of padded batches, could so pin gigabytes. A validator that had not voted on the batch also logged all of it for each part: 79 MB for 100 parts.
Pinned memory is now counted by the allocation, and a batch's certificates share one copy, in memory and in the log. That also makes a backlog cheaper for a laggard, since
a batch then has several certificates.

## Who can grow what
| In a validator | Who grows it | Bound |
|---|---|---|
| Locks, overdue accounts and their rows, proofs | Senders | Depth, for a reserve. One proof for each account |
| Batches sent for a vote, and those kept to judge outlines by | Anyone, within its share of verifying | 2 million transfers each. Mostly the same memory |
| Accounts handed to the validator on duty | Peers | 8,192 for each |
| Reads, and the locks that they wait for | Anyone | 262,144 queries for listed gateways, and as many for the rest. Passes find a million locks a second at most, and are kept only while those stay open, for 30 s at most |
| Parked entries | Gateways, strangers, peers | 128 MiB unasked, of which deliveries get half. Fetching slows beyond 256 MiB more |
| Entries that lately settled something, and those that did not | Senders; peers | 400 MB each |
| Outlines remembered for a cut | Peers | An equal part of 32 MB a second, for 16 s |
| What a peer lists and we lack | That peer | Two pages |
| Cuts, endorsements, peers' checkpoints | Peers | Two cuts, and one of the others for each peer |
| The log | Senders; peers, by ten fences a second | The disk budget, by [pausing](../decisions/spent-budget.md) |

## Not built
Streaming one peer's log to a validator that is far behind. It would add a second way to catch up and delete nothing, since reads and cuts still need every feed followed.
