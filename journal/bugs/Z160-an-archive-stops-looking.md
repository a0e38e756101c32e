# Z160: An archive stops looking for receipts that a peer still has

> 2027-01-02, `50cf3db`. **Fixed.**

## How it showed

A reviewing model of [K3](K3-every-indexer-is-down.md) looked for losses that its argument does not excuse. In the simulator, an archive came back, installed a checkpoint, and [began to fetch its receipts](Z3-a-liar-keeps-an-archive-waiting.md).
It was then cut off, paused or out of disk for eleven minutes, or the one peer that had them was down for as long. Afterwards it never fetched them. If no indexer has them either, they are lost once that peer prunes.

## The cause

The search ended after ten minutes. A peer that is down looks just like one that is gone for good, and the list of what is missing was logged again at each checkpoint, in a log that is never pruned. So to wait would have let one dark validator fill the archive's disk.

## The fix

[The search](../../crates/validator-rules/src/checkpoint/backfill.rs) has no time limit. It ends when nothing is missing, or when every peer has sent all that it has. A peer's turn grows to 48 s at most, unless it brings missing receipts, so a liar cannot keep the others waiting.

[The list](../../crates/validator-rules/src/replica/missing.rs) is logged twice after each start or install. After that, a checkpoint logs only where those copies are, in 34 bytes. If receipts have come since, it logs a new copy, as long as the copies weigh no more than the rest of the log and one checkpoint's worth. So a liar that gives up one receipt for each checkpoint can about double the log at most.

## What it cost

**The store is version 5,** for that kind of record.
While some receipts are nowhere to be found and some peer never finishes its log, the search goes on. Nothing was measured, but by reading:

- The list stays in memory, and after each restart the archive logs it twice more and reads its peers' logs again from where they stood at the install.
- A liar can keep it reading pages, one at a time.
- If it restarts on a copy that was out of date, it logs some receipts twice. Indexers store each once.
- Damage to the list once ended the search. [Z162](Z162-a-damaged-list.md) says what it costs now.
- After another absence it installs a checkpoint at once, without the wait of 15 s.

## Tests

All are in `sim/tests/installing.rs`. `an_archive_waits_for_the_one_peer_that_has_its_receipts` was expected to fail, and passes with the same body. `an_archive_that_is_cut_off_paused_or_full_as_it_searches_goes_on_afterwards` has the other cases.
`a_peer_that_stays_down_does_not_fill_an_archives_log_with_lists` and `a_liar_that_gives_one_receipt_a_checkpoint_does_not_fill_an_archives_log_with_lists` weigh the log, then restart the archive and bring the holder back. All failed before.
Once by hand with real processes, an archive was killed after three such checkpoints, and got every receipt when the holder was back. It did so beside three validators of `8fbde3f` too.

## The independent attack

A first fix only stopped the clock while the archive itself was hindered. An independent model made a link flap every three seconds, which did no harm, and then lost the holder's answers, which found [Z161](Z161-three-lost-answers.md). That reviewing model wrote the fix above.

Another attacked that fix, and found [Z162](Z162-a-damaged-list.md) and [Z163](Z163-an-old-search-ends-a-new-one.md). These runs are not in CI. The first five had four real validators of `f595b9b`, and new indexers counted the receipts.

| What was done | What happened |
|---|---|
| Stores of `bbf38ff` were upgraded in place, with an archive's search under way | Nothing was lost. After ten pointers and a kill, the archive got all 58,001 receipts once the holder was back. |
| Stores of `8fbde3f` were upgraded in place, two of them archives | Nothing was lost, and an indexer got all 38,001. An archive does not look for what it had skipped under that build, which kept no list. |
| Both old builds' `validator`, `recover` and `init`, on the upgraded stores | Each refused, and changed no byte. |
| A second absence and install during the search | It got all 102,001. |
| The archive was switched to `archive = false`, and its list was pruned | It started four times, and voted. Indexers counted what they lacked, and stayed incomplete. |
| In the simulator, 40 power cuts around checkpoints, beside a liar that shrinks the list | It got all 1,660, and logged 10 of them twice. Each start added one copy of the list. |
| In the simulator, a liar sent 18,831 pages of old receipts in 800 s | After the first of them the log did not grow. Payments that needed the archive's vote took under 140 ms. The simulator does not charge for checking those pages. |
