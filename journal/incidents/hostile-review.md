# A hostile reading of the validator

> 2027-01-01, `ef23ae3`. **Partly holds.** The holes stay closed, but many of the first fixes are gone: spares (4) by [paying for
> locks](../decisions/paying-for-locks.md), the special turns and proofs in feeds (7 and 9) by [later finishing](what-senders-leave-behind.md),
> resting a source (17 to 20) by [a later play](attacks-played-out.md#feeds-made-slow-to-follow), and leeway and appeals (24 to 26) by [one
> queue](../decisions/one-queue.md). [Known limits](../../docs/security.md#known-limits) says what is still open.

The validator's rules were read against the design, line by line, before they had run. The reading found no double spend and
no fork. It found these. The first three, and the flood of reads, have tests in `crates/sim/tests/traps/review.rs`, and each
test was seen to fail with its fix undone.

## 1. Liars could stop checkpoints for ever (fixed)
A lying proposer sends its cut to only f+1 honest validators, and keeps the liars' signatures to itself. It now has a
checkpoint that nobody adopted. It shows that to the other f honest validators, claims to have pruned, and serves no blob.
They began to install it, stalled, and began again in the same tick. An install blocked all cuts, so no quorum could sign
again, and disks would fill. Now only an install that more than f peers back may block a cut, and a few peers that claim to
have pruned cannot force one soon.

## 2. Anyone could slow everything to five seconds (fixed)
Validators time certificates, to back off under overload. Repeats were timed too. Sending one old, public certificate in a
loop drove the estimate to its cap, and with it the wait before finishing a lock or fetching an entry. Reads wait on both.
Now only news is timed, and the wait before a fetch is capped at a second.

## 3. An equivocator could block a merchant's reads (fixed, at the third try)
A validator keeps one proof for each account, on the lowest slot. A proof on a higher slot was passed over, and its id
remembered, so it was never fetched again. Once the lower slot settled, a lock on the higher one could neither be finished
nor be seen as contested, and reads of its recipient waited for it.
- First fix: the validator on duty sends the proof back if it meets the conflict itself. With 31 validators, ten dark and one
  holding the rival, it rarely does. The read still had not ended after nine seconds.
- Second: it also tells everyone when a voter shows it a conflict that is news. But the rival's holder had often told it a
  moment before, so it was not news. Only 11 of 21 validators learnt of it.
- Third: it tells everyone once for each batch, news or not. At most 16 senders a batch are told of, so a larger burst takes
  several tries.

## 4. A third rival could go unlisted (fixed, after first being called a limit)
Validators A and B and the liar certify a transfer to a merchant, and the certificate stays in a pocket. A loses its disk. The
liar reports two other transfers for that slot first, and A kept only two. A read marked by A, C and the liar then missed the
transfer, and did not say "undecided". Nothing was spent twice. The model check reproduced it. The options were:
- *Keep two from each peer.* That closes it for one lost disk. After a second, the only honest report that names the transfer
  is A's, among all that the liars told A. No cap on a report survives that.
- *Say "undecided" to every read, once anything was dropped.* It passes the model and tells no merchant anything. One liar could
  switch it on for good.
- *Have each reporter sign each lock,* and keep one for each signer. That is a true bound, but it costs a signature for every
  reported lock. Not built.
- *Keep them all.* We took this. The third and later are *spares*, kept apart from the locks, and only during recovery.

A report now resumes inside an account, so a page holds at most 12,288 transfers whatever the liars said. Memory is bounded by
rate, not by a constant: after its first page a peer can add 1,000 spares a second, for as long as a recovery lasts. They stay
until their slot settles, and they lengthen later reports. A slot with over 64 rivals to one recipient lists only 64 of them.
The test has both honest voters lose their disks in turn, amid 8,192 decoys.

## 5. Floods
- Sixteen connections could fill every place for reads, by never sending the second round. Fixed, but see 8.
- Each request for a report costs a pass over every lock, and a liar could ask without pause. Fixed: ten a second for each peer.
- That fix opened a hole of its own. A gateway that had once carried an honest validator's request could repeat the letter,
  use up its turns, and keep it from ever joining. Fixed, with a test: letters are paced apart from a peer's own link. A
  lying carrier can still crowd out a validator that has letters alone.
- Sixteen offers to carry letters push out every honest carrier. A stated limit.

## 6. The undecided list is read later than the marks
A skipped lock that settles in between is in neither the counters nor the list. A client that is told "undecided" and finds
the list empty should read again.

# A second reading

It covered the rules again, every later change, the process around them and the store. It too found no double spend and no
fork. Each hole below has a test that was seen to fail before its fix.

## 7. One sender could block a merchant's reads (fixed)
To survive overload, the validator on duty passes over a lock that was lately in a batch, but for one turn in eleven. So a sender
pays a merchant one coin, repeats the batch and never certifies it. Holders back off, and their tries can miss every eleventh
turn: for about 80 s, by our count. Reads of the merchant wait for that lock, and give up after 10 s. Now a wait that would pass
over such a turn ends at one, and the holder's clock says which turn it is. The attack still delays a read by about 3 s.
Our first fix rounded long waits down, and failed the test of backing off. They are now rounded up.

## 8. A stream of reads pushed out the honest ones (fixed)
When every place was taken, the oldest read made way. So 2,048 small requests between an honest read's two rounds ended it.
Now the connection with the most reads loses its oldest.

## 9. One account could fill every feed (fixed)
A proof on a lower slot replaced the one kept, and each replacement was an entry that every validator fetched and logged. A
sender could count down from 2^53. Now only a proof on the account's next slot replaces another.

## 10. A liar could pause an honest gateway's links (fixed)
A gateway carries letters unread. A validator that found one invalid fined the connection, for a hundred times the cost and at
least 50 ms. So a liar that said "not yet" could silence any gateway towards every validator. Now a carrier is fined only if the
letter's own signature is wrong. Having gateways read letters would also do, but they would then check one batch 99 times.
Valid letters had no limit either, and share a link with batches. A gateway now carries 32 MB/s, in equal parts for each writer.

## 11. Dialling again dodged a fine (fixed)
The fine is now also charged to the address in the fair queue, so a forger goes last whenever another address has work. Pausing
the address was rejected: honest callers behind it would have paid. A forger that is alone still gets the idle time.

## Left open
- A frozen account keeps every lock behind its contested slot, for good: up to 4,096, near 1 MB, rewritten at each checkpoint.
  Only the reserve and the amounts price that. This is from reading, and was not measured.
- A liar can report locks that nobody holds, on accounts that it controls, for as long as a validator is rejoining.

In the store we traced a crash between every two steps of a sync, a new segment, a prune, a new base and a wipe, and found
nothing. That was a reading, not a test.

# A third reading

It covered vouching, the turns, and the changes for overload and speed. It found no double spend, no fork, and no way to get a wrong
state signed. Each hole below has a test that was seen to fail before any fix, but for 14, whose test needs the new queue.

**Vouching is sound.** A validator signs a vote in one place, for two callers. One is a verified or vouched ask, which covers letters.
The other is the validator on duty, whose signatures come from locks. Every lock came from such an ask, a verified report, or the log.
A partial record has a header of its own, which nobody signs. A vouch puts no sender's signature in the memo. Nothing needs equal
transfers to have equal headers, since the time of issue could always differ. A gateway checks each vote as the validator will, so
liars cannot get it fined. Liars who bloat their votes delay a vouch no more than by silence. But a batch in which a quarter of the
transfers are refused gets none, with 100 validators.

**The chain holds.** The floor moves before a signature leaves. A dropped build signs nothing, and its result is known by its cut's time.

**Sifting loses nothing.** The log is cut only before the first transfer beyond the checkpoint, and before anything parked. Locks are
carried first, and the floor moves when the base does. That is a reading, and 4,000 fresh seeds.

## 12. One liar could spoil every cut (fixed)
A validator remembers four million transfers of recent settling. An entry that settled nothing was charged its whole batch, and a liar
can vary its own vote to make any number of entries for one batch. So 512 certificates, of a few kilobytes each, made an honest proposer
forget what it had just settled. Its cut then left that out, and the signers disagreed. Likewise each parked transfer that woke was
charged as 65. This was older than the turns, and broke their claim that liars waste only their own.

Such entries now have a budget of their own, a shared batch counts once, and a transfer that wakes counts as two. It now takes some
400 MB of entries, or two million parked transfers, within three seconds. We have not tried that.

## 13. A full disk could stop the network for good (fixed)
Liars leave one honest validator out of some checkpoints, until it is cramped and refuses to vote. Then they fall silent. Nothing is
certified, so the others' logs never grow, and they sign no more cuts. The one left out installs only at four times `checkpoint_bytes`.
With the default budget it is cramped before that, once there are 41.2 million accounts. Now a cramped validator installs at once.

## 14. One listed gateway could pause all verifying (fixed)
The verifying threads slept while a megabyte of gateways' messages waited for the rules. A gateway could send 700 asks that are slow to
answer, and then a megabyte of padding. Nobody's messages were then verified, not even peers', until all 700 were served. That undid the
fair queue. Now no thread sleeps: a gateway that has its share of that megabyte is held in the queue.

## 15. Anyone could slow finishing to five seconds, again (partly fixed)
Patience now follows the mean age of the young locks, and a lock counted once for each vote on it. One dust transfer, sent 3,000 times,
looked like a backlog. Now a lock counts once, and locks that stick all at once are no backlog. By arithmetic, some thousands of real
transfers that are left stuck over a few seconds still do it on a quiet network. Reads that meet a stuck lock then wait that long.

## 16. A liar that said "busy" had everyone sent the vouch again (fixed)
Each liar could cause that twice a second, for each batch that lacked a quorum. The vouch now goes only where the batch goes again.

## 17. One liar can make honest feeds slow to follow (partly fixed since, by [outlines](outlines.md))
An entry's id covers its batch and what its votes fall short by. So a liar's own vote can make a different entry for each validator, and
can certify a batch a little further each time. Each is news where it lands, and is listed. Every peer then fetches it with its whole
batch, finds no news, and rests the source as if that had lied. Reads, rejoining and cuts all wait on those feeds.

| Four validators, one batch of 8,192 | A quorum read | The next checkpoint |
|---|---|---|
| One certificate for each validator | 350 ms | in the next turn |
| 200 for each | gave up after 9 s | a turn later |

The rest grows with the committee: 0.1 s an entry with four, and 2.4 s with 100. The test is in `traps/cuts.rs`, and it
failed. No small fix holds:
- *Do not rest a source.* Then every validator fetches each batch 66 times, at a liar's bidding.
- *Take only a few certificates for a batch.* One for each validator is enough, at 3,400 transfers a second.
- *Fetch the certificate without its batch.* Liars can bloat a certificate to a megabyte.

A page should say enough for its reader to judge an entry by its transfers before fetching it, and a cut should name transfers in the
same way. That changes the wire.

# A fourth reading

It covered the outlines, the gateway's window, the receive window, and the changes for speed. It found no double spend, no fork and no
stale read.

**Passing over is safe.** An entry is passed over only if the ledger holds all that its outline covers. The id is the hash of that outline,
so a false one names no real entry. The ledger only grows, and a cursor is logged after the records that it rests on. In a cut an
outline is only a hint, and the floor still keeps the chain. Sifting reads only the log. Tests now fail if a signer ignores the entries
that it never fetched, or if one transfer too many is passed over.

**The attack of 17 is beaten.** With 7 and 10 validators, all `f` liars silent, and 200 parts for each validator in each of ten seconds,
a read took under 400 ms.

**Memory is bounded, in part by rate.** By arithmetic, liars' false outlines can take some 150 MB. Each also keeps its batch for nine
seconds, beyond the limit on batches.

We read the ledger's index, the locks, the history and the order of addresses, and found no wrong answer. Each event that the checker's
team is given has one member that answers for it, and a read is judged by the sum of all their bounds. Liars count towards the half of
the committee that a gateway finds prompt. So under overload 33 of them, with 17 quick honest validators, can stretch its batches' wait from
750 ms to about 2,250, and no further.

## 18. Fetching by outline was slower than before (fixed)
Each has a test in `traps/outlines.rs` that failed before the fix.
- One entry of a batch was fetched at a time. A sender equivocated on a short run, so that nobody could finish it, and handed 200 parts to
  one validator. Each peer needed 200 round trips, and a read gave up after 9 s. Parts that are news are now fetched together, and that
  read takes 1.6 s.
- A verdict of "news" was kept after another entry of the batch had come. So the next was fetched for nothing, and its honest source
  rested. An outline is now judged as it is about to be fetched.
- Only the first 64 wanted entries of a feed were judged, and an entry that could be judged was not fetched until it was. So a peer that
  claimed one batch, and stalled, held up every feed that began with 64 parts of it.

## 19. Honest feeds can still be made slow ([partly fixed since](outlines.md#the-second-try))
A follower limits what each feed may cost it, and an attacker can still make an honest feed cost that much. The first two have tests in
`traps/cuts.rs`, which failed.

| The attack | Played with | A quorum read |
|---|---|---|
| The liar's vote falls short on 8,192 runs, real or not, so an outline takes 32 KB. Eight fill a page, and wait 300 ms to be judged. | 4 validators, 200 parts for each | 7.7 s |
| | 400 for each | gave up after 9 s |
| Each payment is in a small batch for all, and in a padded one that `f` honest validators never see. They cannot judge that, so they fetch it and rest its source. | 10 validators, 50 payments | gave up after 9 s |

With 100 validators, by arithmetic, the first takes 10 certificates a second, and the second one padded batch in 2.4 s. A third way was not
played, since the simulator's links have no limit: the attack of 18 with a large batch costs each follower 786 KB for each transfer.
Dropping shortfalls for runs that do not exist would not help, for a sender can supply real ones.

# A fifth reading

It covered outlines as bits, and the sharing of waste. It found no double spend, no fork and no panic. This paragraph rests on reading
alone. Two entries share an id only if they certify the same leaves of the same batch, and those are what settles. A peer's
outline is looked into only if its header is that of a batch that we hold, and only at that batch's own leaves. It may be longer than a
kilobyte, or end in zeros, but then it names no real entry, and it is charged by its length. Waste stays bounded: a peer leaves the count
only by wasting nothing for ten seconds.

## 20. A few bytes of waste take a whole share ([fixed since](outlines.md#the-second-try))
A source counts as wasting however little it wasted. So the sender first hands each other honest source one batch of two transfers,
which the follower never saw and which holds no news. Then it plays the padded batches of 19 at one source.

| Ten validators, three silent, 80 padded batches | A quorum read |
|---|---|
| Nothing else | 0.64 s |
| Five small batches first | 8.6 s |
| The same, with the count of wasters held at one | 0.63 s |

With 40 and 200 padded batches it took 5.2 s and 8.7 s. The read always ended. With 100 validators, by arithmetic, the rest is again 2.4 s for
each batch, and not the one second that the known limits gave. Counting only the sources that are still resting would stop this, but would
let liars waste about four times the allowance. We did not try it.

## 21. A liar's cut could keep the builder busy (fixed)
Liars can make up any number of outlines for one settled batch, and each is passed over and remembered. A lying proposer then names them all.
The builder looked up every leaf of each, in one job that nothing interrupts. A frame holds 260,000 ids, so that is up to two billion lookups. It
now visits each leaf of a batch once. This was found by reading, and not played. The state that is built is the same, so no test tells the two apart.

# A sixth reading

It covered the common allowance for waste, the gateway's leeway, and [two tests that had failed](../replaced-tests.md). Nothing here touches safety.

## 22. A draft is dropped while its signatures are on their way
[Fixed since](wasted-turns.md#a-build-that-ends-with-its-turn), at the second try. A build that is still running after nearly a whole turn is kept. One that has just ended is not: the next cut drops its draft. With turns of 3 s
and syncs of 800 ms, each build ended 2.4 s into its turn, and its endorsement waited for a sync. Four states in a row were signed and dropped.
With the usual 30 s, it takes builds that all end in the turn's last moments, where they aim at its middle. Before the best cut won, a draft had a margin.

## 23. Waste is rounded down
Fixed since, by counting bytes. By reading: a fetch is charged to the common allowance in whole milliseconds, of 32 KB each. While nothing is owed, one that wastes less is
free, and one of just under 64 KB pays half. So such waste is bounded by eight fetches at once and by each peer's share of the processor, and not by the
allowance. For large fetches the bound of twice the allowance holds. The debt can be run up through honest sources as well as by liars.

## 24. Liars count as prompt
The gateway allows a quorum three times as long while half of the committee votes promptly. That can be 33 liars and 17 honest validators. By reading,
the wait stays bounded, near 2.25 s, which is half of the time after which a batch is taken for lost.

# A last reading

It covered the fixes for 22 and 23, by reading alone, and found no fork, overflow or panic. Both findings below are
[fixed since](wasted-turns.md#a-build-that-ends-with-its-turn), for a build that begins on time and ends within its turn.

- **The fix for 22 is incomplete.** An understudy's build that begins at 2.5 s and ends at 29.4 s has taken under 27 s. So the cut at 30 s
  still drops its draft.
- **It also has a price.** If a liar's cut takes 29.5 s to compute, that draft is kept until 32.5 s, and the next turn's three cuts are
  all passed over. No way was found for liars to make a build that slow.

It also checked the stall tests of `cda21ef`. They are at least as strict as before. But the one with a limit of zero was ignored because it
failed, and no test that ran covered a liar that refuses every fourth run. That was a defect of the gateway, and it is [now fixed](../decisions/appeals.md).

# A reading of appeals

It covered [appeals](../decisions/appeals.md). By reading, a second vote cannot uncover a leaf, underflow a count, or put one voter in a certificate twice. Votes are
verified with their shortfalls in order, and one replaces another only if it covers all that that did. Rounds end at 4.5 s, so work and delay are bounded.

## 25. Appeals made the slowest honest validators check whole batches again
Fixed. A sixteenth of a batch was counted in transfers, for all refusers together. Hot senders alone are a tenth. And once liars had refused enough,
an honest validator that had refused one run was asked too. Now a run is appealed only if each of its refusers refused a sixteenth of the runs.
`appeals.rs` has a test for each way, and both fail without the fix.

We ran one gateway's share, 12,500 a second for 7 s, against 100 scripted validators in virtual time. Round trips were 20 to 220 ms, and the farthest
validator was 85% busy before any repeat. Hot senders sent 10%, and 1.5% spent money that was still arriving. The harness was not kept. Each cell has the
median and p99 in ms, and how many times an honest validator was sent a batch again.

| The 33 faulty | Before appeals | As first written | Now |
|---|---|---|---|
| Slow | 343, 727, 0 | the same | the same |
| Gone dark at once | 324, 666, 0 | the same | the same |
| Mixed liars | 230, 383, 0 | the same | the same |
| All refuse every fourth run | 220, 394, 0 | 220, 428, 0 | 220, 428, 0 |
| The same, and the farthest stalls for 700 ms | 220, 937, 0 | 230, 877, **77** | 229, 873, 0 |
| Dark, hot senders refused | 324, 713, 0 | the same | the same |
| Slow, hot senders refused | 349, 4,020, 0 | 357, 3,957, **76** | 349, 4,020, 8 |
| The same, with that stall | 586, 3,966, 0 | **710**, 3,960, **83** | 586, 3,966, 0 |
| Gone dark at once, hot senders refused | 310, 5,131, 0 | **854**, 5,665, **486** | 310, 5,131, 0 |
| Mixed liars, hot senders refused | 237, 451, 0 | 238, 451, **26** | 237, 451, 0 |

In the last five rows every hot sender lacked money twice a second, for up to 600 ms at some validators. That is far harsher than the lab's traffic, and
beside dark validators up to a tenth of all transfers went unconfirmed, with or without appeals. With 33 gone dark at once, the busiest honest validator was
sent each transfer 1.05 times before, 1.32 times as first written, and 1.05 now. The first four rows were not run again after a last, further narrowing.

## 26. What is left
- Several liars can each refuse just under a sixteenth, and have those runs retried in a stall, as they were before appeals.
- An honest validator that refuses a sixteenth of the runs is still asked again, up to eight times. If its second vote is worse anywhere, it is dropped,
  and the runs wait until the silent count as dark, or for 4.5 s. Taking a worse vote as a reason to retry would give liars the same way out.

# A reading of the wait for one's own queue

It covered that wait, the skipping of settled leaves, the touching of memory at start, the wait for a slow build's signatures, and the narrowed appeals.
By reading, it found no fork, lost lock or panic:
- A leaf is skipped only once its slot has settled, and a ledger never goes back without a reload. Such a slot has no lock. A header fixes its batch's
  length, so every leaf has a bit. Replay keeps no outlines and skips nothing, and the leaves that it does not skip are repeats, which do nothing.
- The wait is the lower median, is worked out at each tick, and forgets a gateway after 2 s. A minority cannot feign it, and it cannot stick.
  Strangers can lengthen it only by the seventh of the time that is theirs.
- While there is a draft, anything else that moves the floor moves it later, which only ends the wait for signatures.

For a time the simulator told validators that they were behind. With waits that changed at random, 4,000 seeds broke no promise. With every validator 3 s
behind throughout, nor did 2,000. Both were run before the fix below and after it. The change to the simulator was not kept.

## 27. A validator that did not vote yet waited for a queue that could bring it nothing
Fixed. It refuses batches until it has joined, so its gateways' certificates settle nothing. Yet it waited before each page of 1,024 entries. In virtual time,
8,000 entries took 2.6 s with no wait, 10.6 s if it was 1 s behind, and 26.6 s at 3 s. Twelve gateways make at least 150 entries a second at full load.
Now only a validator that votes waits. `a_validator_that_does_not_vote_yet_...` fails without the fix.

## 28. What is left
- **The wait also holds back what a cut needs.** A signer that had really missed the proposer's last entry signed when it was 2.6 s behind, and not at 2.8 s.
  That was with the shortest grace and no distance. With the longest grace, by arithmetic, it is under 2 s. It costs a turn, if the liars are silent too.
  We left it: the cure is to fetch up to 3 s of traffic that is in the queue already, in every turn, and we had no run to weigh that by.
- A validator that votes, and is 3 s behind for good, still catches up by only about 300 entries a second.
- Touching memory takes 480 MB for 40 million accounts, even after a replay that has taken its working memory already. We did not measure what that adds to a restart.
