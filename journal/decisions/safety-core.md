# A safety core that can be audited

> 2027-01-02, `bc5954f`. **Holds.**

## The problem
An outside reader found `Validator` to be one object of 31 fields and 153 methods, in files that called each other in a
circle. The lines that could lose money lay unmarked among the tuning. Persisting before sending was a choice between two
method names, and the validator had almost no unit tests.

## What we did
`crates/safety` now owns the key, the accounts, the locks, the fence, the undo horizon and the log. Around it are
components that call only downwards. That was one commit, `f5bf74d`.

We first made the simulator print a hash of every message, record and event. It was the same before and after, for 400 plain
seeds, 200 with hoarders and 20 with the worst liars. That is what made it safe to rewrite 9,000 lines at once. Merging the rate
limiters changed their rounding, so it is a commit of its own.

## Choices
- **What a `Pending` lets its holder do.** A vote must be wrapped in a reply, and a relayed reply must be paid for by its size, before
  the sync. A `map` that takes a closure would let that closure keep a copy. So `map` takes a plain function, and only the length can be
  read. It stops mistakes, not malice: a function could still write to a static.
- **No general `sign`.** Any crate can define a statement under the vote's domain. So the kinds that can be signed from outside are a sealed list.
- **A validator's own signatures.** A collector counted its own vote at once, and so did a signer of a checkpoint. Both would have been
  holes in the gate. The collector now opens its vote when the first other comes, which is always after the sync. Signatures on states are
  counted inside the crate, and the checkpoint comes out as a `Pending`.
- **Check all, then lock all.** The old loop checked and locked one run at a time. A batch has one run for each sender, so the passes can be
  apart, and `vote` reads as four steps. We feared for the cache, and could measure no loss (below).
- **Left outside:** the feed, the rounds of a read, and working out a checkpoint's state. They are bound up with timeouts and jobs. So a stale read or a
  forked checkpoint can still come from a bug in `core`. The crate's first page lists what it needs of its caller.

## Size
We aimed at 2,000 lines without tests. The rules are 2,000, with their comments. The tables under `state/` bring it to 3,760, of which 2,670 are
code. Much of that is there for speed: the index, the pages, prefetching, and locks that refer into their batches.
After later moves and deletions, the crate has about 1,900 lines of code, or 2,850 with its comments and blank lines.

## Speed
The rules alone, voting on and settling 300,000 transfers among 4.3 million accounts, on a busy machine. Each figure is a median of seven passes.

| Batch | Runs of each | Before, ns a transfer | After |
|---|---|---|---|
| 1,000 | 8 | 547 to 772 (median 602) | 405 to 859 (median 583) |
| 20 | 3 | 1,340 to 1,726 | 1,357 to 1,637 |

The noise is far larger than any difference, so this would not show a loss of 10%.

## Mutation testing
    cargo mutants -p lantern-safety --timeout 15 -C --lib

With the crate's own unit tests only, there were 820 mutants. 157 did not compile, 556 failed a test, and 43 ran out of time. Those are all in the tables' loops and sizes.
Of the 64 that survived, new tests now catch 18. One of them mattered: nothing voted on two batches in one millisecond, so locks could have
pointed into the wrong one. An earlier, partial run had found one more that mattered: only the last account of a report was ever too deep.

| The 46 that remain | Where | Why no test can or need see them |
|---|---|---|
| 23 | `history`, `index`, `ledger`, `pages`, `stakes`, `locks` and its files | They change when a table grows, shrinks or is indexed, or how much it shares. Every lookup gives the same answer. |
| 14 | `prefetch`, `locator`, and each table's `prefetch` | They drop or move a hint. |
| 4 | `Parked::has`, `Forgotten::has` | They say yes too often, and an exact check follows. |
| 4 | `entry_weight`, for a receipt | It is an estimate of memory. The test bounds it only for a receipt with no earlier transfers. |
| 1 | `Index::push` | It has `^` for `\|`, on bits that do not overlap. |

None is in voting, settling, recovery, replay, the chain or the gate.

After the crate had shrunk, a second run had 654 mutants, of which 33 survived. New tests catch six (`38c7dc0`), and the other 27 change no answer.

### Verification and the log

    cargo mutants -p lantern-store -f crates/store/src/log.rs -f crates/store/src/file.rs
    cargo mutants -p lantern-protocol --all-features -f crates/protocol/src/receipt.rs ...

The second command names the 18 files that verify transfers, batches, votes, receipts, reads and checkpoints. A first run led to the tests of `fae26b9`. With those, there were 569 mutants.
Of them 109 did not compile, 436 failed a test, and five made a test run for ever.

| The 19 that survived | Where | Why they change no verdict |
|---|---|---|
| 5 | `Inclusion::extends`, `Earlier::extends` and `check_all` | They decide whether a receipt's hash continues from its neighbour's, or is computed afresh. A wrong hash matches no leaf. No test bounds this cost. |
| 5 | `WellFormed::signatures` and `verify_all` | They decide whether messages are checked together, and size a buffer. |
| 3 | `Claims::with_capacity`, `InclusionBuilder::inclusion` and `restore` | They allocate more often, or treat a list of one as any other. |
| 3 | `Debug`, for a secret key, the cache and `Earlier` | They print nothing. |
| 2 | `Address::hash` and `SignatureCache::fingerprint` | Every key collides, or the cache never hits. Both are only slower. |
| 1 | The log's `uncache` | It drops a hint to the kernel. |

## On the code that ships

All 47 planted bugs were caught, and 100,000 seeds were clean, on `2efc42b` and again on `6562336`. The script that plants them had itself been broken for some commits, unnoticed because earlier steps of the test suite failed first.
[Alternating runs](../runs/figures-on-one-machine-before-0.3.0.md#what-a-transfer-costs) against `0a79fc8` show a cheaper validator, and the same p99 in calm.

## A newcomer's reading

A model that was new to the project worked through the three arguments from `ARCHITECTURE.md` and the code alone, by reading and
not by testing. It found no hole. It stumbled here, and changed only comments, `ARCHITECTURE.md` and the glossary.

| Stumble | What was done |
|---|---|
| *Cover*, *settle*, *lock* and *feed* were used before they were defined. Δ, *reserve*, *dormant*, *thawed*, *join*, *report* and P1 to P10 were not in the glossary. | Defined before the arguments, or in the glossary. |
| *Release*, *history*, *forgotten* and *cover* each have two meanings. | The glossary lists them. Renaming would be better. |
| The crate's double-spend proof ended at "the lock refuses the second", but settling drops the lock. | Added the settled case, to invariant 1 too. |
| "A lock is never replaced", yet `merge` and `restore` change one. "The key is private", yet the driver has a copy. | Reworded to what is true. |
| "One sum in two slots" lacked its premise: votes cover prefixes, so the earlier transfers are certified too. | Added. |
| The read's proof did not say that *marks* sign the nonce, why following a feed settles as much, or why dormant locks may be passed over. | Added each step. |
| "The read lists the transfer as undecided": it only sets a flag, and `Balance` promised freshness with no exception. | Corrected. |
| Recovery's "shares an honest validator with this one" had no clear subject, and no count to show that the forgetful one is not among the `f`. | Added the count, and the case of a peer that also loses its disk. |
| `check_for_old_disk` read as if it caught every old disk. The assumptions on clocks and backups were only behind a link. | Stated beside the argument, with `lantern recover`. |

No path in `ARCHITECTURE.md` was stale. Checkpoints (invariant 8, and catching up from one) were taken on trust.

## Not done
- The gateway still has its own backoffs, caches and moving averages, and counts all time in `Millis`. So does the interface between a validator and its driver.
- The wire's types and the other crates kept their coined names [until later](plain-words.md).
- The collector and the gateway still count votes in two ways.
