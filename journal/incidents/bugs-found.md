# Bugs that the simulator found

> 2027-01-01, `573ab91`. **Partly holds.** Each bug is still mended, but the gateway's timers and the payment feed have since been rewritten, as [one
> queue](../decisions/one-queue.md) and [a feed that follows everyone](../decisions/payment-feed.md).

All but the false alarm were in the rules that ship. Each has a regression test, in `crates/sim/tests` or `crates/core/tests`.

## The first checkpoint deleted itself

Before it computes a state, a validator deletes the blobs of its last draft. That job waited for a sync, and
the jobs that write the new state did not. So the deletion ran second, and removed the new blobs. The
validator signed a state that it did not hold, and panicked at its next cut. Both jobs now start at once, in
order. Found by the first scripted run that made two checkpoints (`the_whole_cluster_restarts`).

## One false report shut its sender out for ever

Seeds 254, 732, 3049, 3899 and 5244. A validator that rejoins takes one report from each peer, and follows
the peer to the position in it. If that position was false, it waited for ever, even once the peer had been
repaired. With another validator in recovery, the two then waited for each other. It now asks again once it
holds all that the peer lists and is still short.

Two guesses were wrong on the way. The first blamed the simulator, and restarted the recovering validator
when the liar reformed. The seed still failed, since the one that was stuck had merely restarted, so that
change was taken out again. The second was the first fix: it looked for a moment with no poll under way, and
with slow ticks there never is one (seeds 4071, 7787, 8591, 8812 and 9708).

## One censoring gateway slowed catching up to a crawl

Seed 1678: validators reached the gateways but not each other, and a payment took over 30 s. Carriers of
letters took turns, so a gateway that dropped letters lost half of them. Each loss counted as a stall of the
honest *addressee*, whose rest doubled up to 8 s. Each letter now goes by the carrier that last brought an
answer, and by the next of the others. The seed's calm went from over 30 s to 3.1 s.

## A payment could be missing from a merchant's feed, in silence

Found by reading, while teaching the simulator to demand a complete feed; seed 6494 then failed on a build
without the fix. An excerpt settles several
transfers of a run, but holds a receipt only for the last. A validator that never saw the batch then has
nothing to show the other recipients, and its feed skipped them. A lying gateway can arrange that. The page
now says that it has a gap. The voters' feeds still hold the receipt, and the payer can still ask for it.

## A false alarm: the run ended too soon

Seed 7910 reported that validators had settled different transfers. The simulator had ended the calm once all
had settled the same *number*, while two late certificates were still crossing. It now waits until they have
settled the same ones. The deadline and the checks are unchanged, so a real fork is still reported.

## Five stalling liars could stop a validator from ever catching up

No seed failed. Seed 6707 merely had the slowest calm of ten thousand, 17 s, and its story showed two stalling
liars taking turns to be asked for one entry. The pointer that was meant to rotate the sources went a full
circle on each call, so the order never changed. A stall holds an entry for 2 s and earns at most 8 s of rest,
so five liars at the front of the order hold it for ever. Installing had the same flaw with three: it gives up
after 6 s, and began again from the same peer. Either breaks P9, and needs more liars side by side than the
small committees have. Both were confirmed by scripted tests with 16 validators. Sources are now tried in a
secret order that is new each time.

Trying peers with the fewest strikes first looked better, and was dropped: liars that answer just in time
would keep a clean record, fill every slot, and starve an honest peer that had stalled once.

The lesson is to read the slowest seed as well as the failing ones. A sweep now names it.

## After an outage, a gateway could take six seconds over each resent transfer

Seed 14513, in the first sweep to get that far. A gateway waits for stragglers in proportion to its usual round
trip, and learns that only from batches that get certified. The storm had stretched it to seconds. Then one
validator was dark, and another had restarted and would only say "settled". So no batch was certified, the
estimate never came down, and each receipt was looked up only after the whole wait. The usual round trip may
now exceed a batch's own by 500 ms at most. The seed's calm went from over 30 s to 4.4 s.

## Liars could hide a gap in a payment feed

Seeds 42977 and 63039. A gateway reads `f + 1` feeds, and reported a gap only if half of them did. With two
stalling sources and one honest one that had pruned, the merchant missed payments and was told nothing. Now one
source's word is enough. The price is that a liar can raise a false alarm, which only prompts a reconciliation.

## A stalling liar could put off an install for twelve turns

Again no failure, but the slowest of 100,000 seeds: 35842, at 21 s. A validator is patient about installing
while a quorum of feeds seems usable, and a liar that lists entries and never sends them seems usable. Both
honest peers had pruned, so the validator fell behind and reads failed for twelve turns: two minutes, with the
usual parameters. It now installs as soon as more than `f` peers say that it must. Its test was that seed, which [could not
fail](../replaced-tests.md#a-fourth-check), and is now a script.

## A subscriber that had read everything was not told of an install

Seed 40973, the one failure in a second sweep of 100,000, run after the code was meant to be frozen. A checkpoint brings
transfers that are in no entry, so a feed must report a gap there. The gap was placed where the log ended when the last blob
arrived, and was reported to readers *before* that index. A reader exactly at the end was not before it. Nor was one that read
on while the base was being written. Both of a merchant's sources installed, and it missed payments in silence. The gap is now
placed where the new ledger takes over, and a reader at that very index is told.

## A joining validator was never offered a relay

Seed 3540, after the gateway's flow control was rewritten. [The cause and the fix](attacking-the-queue.md).

## A list of undecided transfers could come too soon

`examine` found this on real processes, in one of 1,200 withheld receipts. A read said that something was undecided, and the list that
followed was empty. The read waits until each lock has settled or is known to be contested, but the list did not, and it may come from
another quorum. Its one honest voter may not have heard of the contest yet. A script showed just that, though the run's logs cannot confirm
that it was the cause there. A validator now finishes round one before it gives a list.

## A restart forgot receipts that were on the disk

Real processes found this too, under `--chaos 48611`. A checkpoint was made while the backlog of an outage drained, and two seconds later every validator was
killed. A start indexed only what it replayed, so 1,635 payments that had settled never got their receipts. We had written that limit down, thinking of a checkpoint
as old. It can be seconds old, and the wallets that most need a lookup are those whose gateway died with the validators. The simulator could not see it, since its wallets
take an expired receipt from an archive. A start now also reads up to 512 MiB of the log for its receipts.

Seed 1259 left a validator joining for good, while validators could reach a gateway but not each other. The gateway offered to relay only when it *resent* a batch
to one that had said "not ready", and in that run no such resend came. It now offers as soon as it hears that answer.
