# After an outage

> 2027-01-01, `17f9d2e`. **Partly holds.** The changes to validators remain, but one that is out of room [no longer needs its
> operator](../decisions/spent-budget.md). "Liars that help" is about the flow control that [one queue](../decisions/one-queue.md) replaced.

## The problem
[The check at full size](../runs/checks-of-the-promises.md#the-eighth-run-full-size-and-it-failed-after-the-split) split the committee for 8 s. The network then confirmed 108,000 a second
of the 150,000, made no checkpoint for 140 s, and lost validators to their disks. We had no machines left to try again, only that run's counters.
**Nothing on this page has been run at full size.**

## What the counters said, on a second reading
- **A quorum needed the slowest few.** Most validators had no queue. A handful had one of about a second, with their rules' threads nine tenths busy.
  On one, gateways got 45% of that thread, peers 22% and its own chores 18%. On another, chores took up to 54%.
- **The restarted validators were not a few seconds behind, as we had thought, but about 25.** We had compared them with a validator that was behind too.
  They fetched 60,000 to 80,000 transfers a second with their threads half idle, and received about 700 bytes for each.
- **Too few signed a cut.** In the four turns that failed, 53, 48, 54 and 26 honest validators computed a state.
- Those that had restarted also fetched a checkpoint that they did not need. Some that were short of disk fetched one after another, and then stopped.

## A slow validator that is needed
    lantern-lab bench --validators 10 --faulty 3:dark --gateways 12 --wallets 4000000 --rate 75000 --seconds 65 \
        --reads 300 --crash-rate 0.01 --seed 7

One validator's rules' thread shared a core with a busy loop, at niceness 4. Twelve seconds in, we froze three others for 8 s. A profile
showed that a transfer cost that thread about 2.3 µs in calm, and 3.7 in a backlog.

| Cost | Now |
|---|---|
| Every lock that outlasts patience goes in three trees, and in a backlog that is most of them. Rows that had long settled then stood in front of the transfers that were really stuck | Locks stay young until finishing has room for them |
| Each read walked the locks of a hot merchant by itself, and each tick made a pass over all young locks | The reads of a pass share its walk. Passes and ticks are rarer beside a queue |
| Holders hand over different parts of a backlog, so duty could issue 64,000 a second, nearly all still with their gateways | 1,024 senders in a batch |
| A validator that is behind voted on batches that were long certified, and then fetched them too | The last certificate jumps the queue, as a vouch does. The batch is settled with no vote |
| Two allocations for each lock, a tenth of the thread | As before. Using vacant ones again (`86323f0`) only moved the cache misses, so we took that out |

This is how many seconds after the thaw the last backlog of over 10,000 ended. The runs alternated.

| Case | `42e9d25` | `86323f0` |
|---|---|---|
| Three dark | 31, 26, 26 | 20, 20, 23 |
| Three lying, and a fourth killed, so that a quorum needs a liar too | 14, 22, 44 | 12, 4, 11 |
| [Forty validators](overload.md#making-it-happen-on-one-machine) at 38,000, none throttled, on a machine with no idle time | 13, 14, 18 | 13, 15, 15 |

So it helps where one thread is the limit, and not where the machine is. The old code recovered too in all of these. It had not in an earlier run
at 120,000 a second, where it confirmed about 105,000 for 30 s.

## Catching up
A follower keeps a page or two of what each peer lists, and dropped entries only from the front. So a liar that stalled on the oldest stopped it reading
on, in every feed at once. And in a backlog a batch has about three certificates, each of which was fetched with the whole batch.

In the simulator, with 16 validators and up to 150 ms each way, this is how long it took to fetch 12,000 entries. The network makes 300 to 450 a second.

| | One entry a batch | … with five liars | Three a batch, with five liars |
|---|---|---|---|
| Before | 7.2 s | 21.1 s | 21.5 s |
| A full list is swept | 6.7 | 10.7 | 13.4 |
| … and a batch's fullest entry is fetched first | 6.7 | 10.7 | 7.4, and a third of the bytes |
| … and 24 fetches at once, not 8 | 6.6 | 11.2 | 9.1 |

The last row shows nothing, but the simulator has no bandwidth, and real replies are cut at 2 MB. We kept it, by arithmetic alone, for a validator that is not voting.

## Cuts and disks
- A signer had 3 s to settle a cut. It now has a third of a turn, and the cut lists that much more. Recent batches are kept for longer, which cost about 100 MiB at 70,000 a second.
- A validator that was rejoining fetched a checkpoint if any one peer had pruned. It now waits until the others have failed it.
- After a fetch, the log was still too long, so it began another, and never signed a cut. It now fetches only one that it had a chance to sign.
- At 31/32 of its budget it stopped, and needed its operator. It now stops settling, and installs the next checkpoint. If a quorum needs it to make that
  checkpoint, it still needs its operator.

## Liars that help
**This was not solved here, but [later, in part](hidden-overload.md).** A liar accepts half or three quarters of each batch, and the rest needs an honest validator that cannot
keep up. The gateway sees most transfers confirmed at once, and admits more. In virtual time, at twice that validator's capacity:

| Rule | That validator's queue | A liar claims a queue, and a client keeps a ninth of the runs from one honest validator |
|---|---|---|
| As before | 19 s after 15, and growing | No loss |
| No leeway if the refused runs need a validator with a queue | Swings from 1 to 4 s | Not tried |
| … and what the liar covered takes room in the window (`30d0662`) | 0.55 s, at its full capacity | **23% fewer confirmed** |
| … but never below what was last carried in calm (`86323f0`) | 0.55 s from cold. After a calm spell, **p99 5.5 s** | No loss after a calm spell. After a quiet one, **half** |

The two columns look the same to a gateway. One validator refuses some runs, and another that could cover them says that it is slow. Nothing shows which is the
liar. The left needs an overload, and the right does not, so we took the remedy out. What may work is to send the slow validator less: only the refused runs, in batches of their own.

One part stays, since no client can cause it. A liar's reply that is no vote at all does not make a slow validator seem unneeded.

## What we got wrong on the way
Three reviews each found something, and proved it with a test.
- **Rationing let one client stop all finishing and reading,** by repeating a batch of frozen accounts. A lock is now listed only by the vote that made it.
- **Our next saving broke P8.** We skipped locks at or below one that was overdue already, but an adopted lock can have a gap beneath it. A read then missed a certified credit.
  It was never released, and we had not yet run the seeds on it.
- Taking a validator for useless because it refused much let any client make them all look so.
- **We swapped a failing test for easier ones.** [That is recorded](../replaced-tests.md#liars-that-help-swapped-and-put-back), and undone.

## What is left
- A pass that evicts batches, after 2 million newer transfers, still makes all their locks overdue at once.
- After an outage, a read of a hot merchant waits for the slowest payment to it that was locked before. That was 19 s with forty validators.
- A certificate that has joined a resent batch is lost with it, if the validator is turning batches down. The feeds then bring it.
