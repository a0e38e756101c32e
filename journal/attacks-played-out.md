# Attacks that we had only reasoned about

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
