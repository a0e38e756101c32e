# R1: A laggard takes its peers for silent, and stays behind for minutes

> 2027-01-02, `c8c5713`. **Fixed.**

## How it showed

Outside testing ran 100 validators on one machine, with about a fifth of a core each. Those that had lost a disk took up to 245 s to vote again, and a power cut of 5 s cost one 158 s.
They took in up to 34 MB a second from peers, and 16 through gateways.

The simulator now has [a validator whose peers' answers wait to be verified](../../crates/sim/src/cluster/reader.rs). We gave one of 100 a tenth of a core, and 4,000 entries to fetch:

| | Before | After |
|---|---|---|
| The fewest peers that it thought it could reach | 5 | 99 |
| Requests that it sent through a gateway too | 10,710 | 0 |
| Fetches that it gave up on, though they had been answered | 176 | 25 |
| Answers | 96 MB | 59 MB |
| Its rules' ticks, in the worst second sampled | 28% of a real core | 5% |
| Time to vote, where the signatures alone take 67 s | 81 s | 77 s |

That model carries no relayed answer, and does not slow a validator for its ticks. So the last row hides most of the harm.

## The cause

A laggard spent its little time on five things that brought it nothing.

1. **It took peers for silent** that it had not polled, since their lists were full, or whose answers waited in its own queue. So it asked through gateways too, and could begin a needless download.
2. **It asked for more than it could read.** A peer's window doubled with each answer, however late. With 99 peers the queue outlasted the 10 s that a claim may, and it then listed and fetched everything again.
3. **It searched 99 full lists at every tick,** for an entry that was not claimed.
4. **It was sent whole pages that it had to drop,** whenever it polled a peer whose list was full.
5. **With a lost disk it polled six times as often as usual,** though each page could only show the same checkpoint. It also asked again for reports that waited in its queue.

## The fix

A peer whose list is full is still polled, from the end of its feed, so that the page is short. A peer is not silent while an answer of its waits, and the process now tells the rules of short answers too.
A late answer halves the window. A list that was searched in vain rests for a time that grows with its length. A peer that waits for us to install its checkpoint is not hurried.

## What it cost

Among 100 validators, an entry in a full list can be asked for up to 0.4 s later. No format changed.

## Tests

[`starved.rs`](../../crates/sim/tests/starved.rs) has five, for causes 1, 2, 4 and both halves of 5, and each fails without the fix. Cause 3 shows only in processor time, and rests on the table.
With 100 real validators this fix was not enough: [Z14](Z14-late-among-a-hundred.md) has the runs, and the rest of the cause. That scenario now fails if rebuilding takes over 180 s.

## The independent attack

**The rest that a list takes let liars keep entries back for as long as they liked.** Each of 20 liars among 100 validators claimed four entries, and after 1.8 s sent one, a morsel of its own. Only a claim that brought nothing woke the
lists that rested. So the liar, whose list never rested, claimed the other three again before the honest source was asked. The follower still lacked them after 70 s. With no rests it had them in 2.8 s.

Now any answer that leaves something out wakes every list. That had a twin: four copies of the morsel counted as a whole answer, and even doubled the liar's window. An answer now ends at its first repeat.
Each test in [`morsels.rs`](../../crates/sim/tests/morsels.rs) failed without its half. The cost is that liars can make a laggard search its lists again with each partial answer, which brings back cause 3 while they do.

By reading, glances and the rule for silence held. We did not run 100 real validators either.

**A second attack found a twin with whole answers.** A fetch also claims its entries' batches. So liars listed entries that each certify one more transfer of a batch, and sent all that was asked, after 1.8 s. That woke no list.
In six runs the follower took 19 to 32 s to get those batches from the honest source. Now an entry that leaves some of its batch out wakes every list too, and it takes 2.4 to 3.3 s.
`liars_cannot_keep_a_batch_back_by_certifying_it_bit_by_bit` failed before that. Honest entries of that kind wake the lists as well, and we did not measure what that costs.

Answers of 1,024 copies, which cost little once they share a batch, did no better than four.

A third attack had all 33 liars list the same 24 to 100 entries, and claim them in turn without sending any. The follower had them all within the test's 10 s, so the fix held: `liars_cannot_keep_entries_back_by_claiming_them_in_turn`.
