# Following every feed

> 2027-01-02, `3c9ea80`. **Holds.**

An indexer must find each payment within 5 s, while a third of its sources lie. The lie that matters is silence: an entry proves
itself, but its absence proves nothing.

## Whom to ask

| Option | Cost at the target | Why not |
|---|---|---|
| Export one validator's feed | 15 MB/s | A liar drops one entry in a hundred. Only the next checkpoint shows it, 90 s later. |
| The same, and change source when others' counts of settled transfers run ahead | 15 MB/s | The counts move by 150,000 a second, which hides a small loss. And there is no safe place to resume in another feed. |
| Export `f + 1` feeds | 500 MB/s | 34 times the bytes and the hashing. |
| **List every feed, and fetch each entry once** | 15 MB/s, and about 2 MB/s of lists | Chosen. |

Those costs are arithmetic. Only the last was built. It is what validators do among themselves, so it needed no new request: `Follow`
and `Fetch` were merely closed to strangers. They reveal nothing that `Export` does not, and are charged to the same allowance.

Each feed has its own task and cursor, so no follower has to judge its source. They share only the set of entries already taken, and
short claims on those being fetched. A liar can claim an entry and sit on it, so a claim lapses, and nobody defers for over 2 s. At
150,000 a second beside a liar, a payment was found 1.3 s after its receipt at p99, of which 750 ms is the pace of commits.

## Storing each transfer once

A slot can be certified in several batches. Asking the database about 150,000 slots a second is not practical, so the set of slots is in
memory: one number for each sender, since sequences have no gaps. It is saved in the database, a 64th at a time, so the process has no
disk of its own to lose.

- **A test found that it might never be saved.** The count towards the next save began again at each start, so an indexer that crashed
  often would have read its whole history every time. It now carries on from the last part that was saved.
- **Reading it back was slow,** at 0.8 million rows a second, because each piece was found by the search that serves the API. Pieces are now
  planned from the commits' sizes and read three at a time: 1.6 million a second. A restart with 9.6 million transfers among 40 million
  wallets still took 9 s to load, and 27 s in all to catch up. That is the weakest figure, and it grows with the number of senders.

## Proving it complete

Comparing the set with a checkpoint's sequences names every hole, and by itself implies that the money adds up. But it checks only the
indexer's memory. So the audit also reads the rows back. Sums for each account would have doubled the memory, and could not be taken at the
checkpoint's cut, which is no point in the indexer's own order. One sum over all accounts, each weighed by a secret hash, needs neither.

It does not cover what rots afterwards, and it only samples the keys and proofs. A full scrub would be the next thing to add.
