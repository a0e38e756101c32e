# Lists of undecided transfers that never ended

> 2027-01-01, `64ef0d0`. **Holds.**

## The problem
[An earlier fix](slow-reads.md#a-list-that-left-a-transfer-out) made a list start again whenever one of its senders thawed, so senders who kept thawing
kept it from ending. And one run had reported a pocketed transfer as "neither counted nor listed", 30 s after a split, which nobody had explained.

## Was that report a wrong answer?
The run's record was not kept, so we looked for every way to produce it. The check fails if the list lacks the transfer, *or if no list comes*.

- **A list that lacks it.** The simulator asked for lists and never looked at them. It now requires an honest page to show each pocketed transfer whose
  certificate has not come to light. On the old rules, 1,999 seeds listed 413 such transfers, and left none out.
- **No list.** A gateway gave up on a list after 5 s and forgot its id, so later answers were dropped, and the Rust SDK drew a new nonce for each try. While
  validators took over 5 s to answer, no number of tries could succeed. In the runs of that day, reads took up to 30 s after the split.
  Reads had been given a remedy for this, and lists had not. `traps/lists.rs` reproduces it.

So the second is a real bug, and fits all that was recorded. A list now goes on for 30 s without its caller, and a retry with the same nonce gets it.

## Senders who keep thawing
| Option | Verdict |
|---|---|
| Start again at each thaw | With one thaw every 100 ms, no list came |
| Copy the page as round one skips each lock | Reads share one wait for each account, so every read would pay for the copies |
| At a thaw, copy the sender's locks into every open list | Settling would still have to call into reading |
| Keep the last proof and its time with the sender's overdue locks. A list shows those that thawed after it arrived | Chosen. Settling knows nothing of reads, and a lock that has settled is not listed |

A list may now show a transfer whose contest ended while the list was being made. That was always possible a moment after it was signed.

## Found on the way
A gateway passes on each client's list by itself, and a validator gave each connection 128 reads and lists together. So one client's lists could
make a validator refuse all of that gateway's reads. They are now counted apart.
