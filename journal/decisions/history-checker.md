# A history checker for 90 million transfers

> 2027-01-01, `ef23ae3`. **Holds.**

**The problem.** One checker has to serve the simulator, with 100,000 tiny histories, and the largest real run: 90 million
transfers on twelve load machines, from each of which about 1 MB can be collected. It may share no code with the validator.

## Comparing ledgers that nobody can hold
- *Ship the records to one machine.* With their Merkle paths they are tens of gigabytes. Not tried.
- *Hash each final state.* That shows that validators agree, not that they are right. No shard could compute the expected hash.
- *Random linear sums* (chosen). The ledger is the opening balances plus the transfers, so weighted sums add up across shards.
  An exact ledger is the same thing with a weight of one and a cell for each account, so both share all their code.

One shard of the largest run (7.5 million transfers, 3.3 million senders, receipts of 750 with three votes) took 6.4 µs a
transfer, peaked at 453 MiB, and left a summary of 555 kB. That is one run on a busy machine (`one_shard_of_the_largest_run`).
A real certificate has 67 votes, which this does not measure. The price of a fingerprint: it cannot name the account that is
wrong, it reports a stuck transfer under P2 rather than P6, and it cannot replay the transfers to rule out a circular overdraft.

## Transfers that end unseen
An equivocator's transfer may be finished by the validators with no client watching. The expected ledger then has 3^k values,
and one global sum would hide which. Asking validators for the receipts would trust them, and receipts expire. So the
fingerprint has 2,048 cells, and the outcomes are solved for, cell by cell: sequences say how many settled, sums say which.
The test has 600 equivocators who all pay the same amount, each with one rival to the same merchant. The solver only proposes an
outcome, and the ledgers are then compared in full. So it cannot hide a violation.

It can give up, though. Starved runs that left tens of thousands of payments unconfirmed then reported P1 broken, because the
checker went on as if none of them had settled. And each open guess held a copy of every unknown, which took one run to 55 GB.
A correct history with 59,900 unconfirmed payments, written by hand, passed 12 GB in the old checker. The search now has room for
about 235 MB. When it gives up, the run still fails, under P5 if payments went unconfirmed, and says that the state went
unchecked. The supply, the range of possible counts and the validators' agreement are checked even then.

## What counts as certified
Honest votes on one batch, plus every liar, seen or not. The honest validators cannot tell whether the liars signed, so they
must behave as if they had. The same rule therefore tightens P3, reads and the final states at once.

## Reads
A read's median can be pulled onto any honest witness, so each honest witness is checked, not only the median. For accounts
that several shards pay, each shard keeps a thinned timeline of its own credits, for a few dozen watched accounts. With 32
accounts and ten minutes, rows are two to five seconds apart: a read that is stale by less is caught only if the missing
credit came from the reader's own shard. Other accounts get that own-shard bound alone. A single record is exact.

**A wrong guess.** The first timeline stamped a row with the time of the next event. A shard that went idle then had no row
before a later read, and its credits dropped out of the lower bound. The test that a stale read must fail caught it. A row now
holds from one event until the next.

## What it cannot see
- Whether a vote was on disk when it left. It sees only the consequence: a second vote after a crash.
- "Never negative at any moment", beyond snapshots, overdrafts and the replay.
- Honest votes that reached no client, in real runs. The simulator shows it all of them.
