# 167 bytes a transfer

> 2027-01-02, `3c9ea80`. **Holds.**

The budget was 400 bytes a transfer, at 150,000 a second, with any account's first page in 200 ms. A receipt with 67 votes is 5 KB.

## What is stored

No receipt is. A batch's certificate is stored once, and its tree is hashed again from its rows when a receipt is wanted. That also checks
the rows, since a wrong one changes the root.

A batch that is nearly all refusals would then let an attacker store 786 KB for the price of one payment. So when under an eighth of a batch
is new, the paths of those transfers are stored in place of the other leaves.

For searching, the usual way in ClickHouse is a copy of each row in each order that is wanted. We estimated 335 bytes for that, and did not
build it. One table of `(hash, position, time)` serves ids, slots, references, senders and recipients alike, in both databases. Its price is
a second query for each page.

| Bytes a transfer, with nothing to compress | Rows | Keys | Certificates | Saved slots | In all |
|---|---|---|---|---|---|
| ClickHouse 18.16 | 82 | 74 | 5 | 6 | 167 |
| SQLite | | | | | 297 |

Our first figure was 141. That test had 2,000 senders, whose addresses compressed.

## Shards

Hashing accounts to shards would let a search ask one server. But a commit would then span all of them, the busiest merchant would
be on one, and adding a server would mean moving rows. Dealing out whole commits has none of those problems, and gave cold storage almost for free,
since a row may be anywhere. Its price is that every query goes to every shard. We tested up to three, and measured only one.

## Paging a busy account

ClickHouse 18.16 reads every matching row before an `ORDER BY … LIMIT`. After five minutes the busiest account had 2.2 million, and that query alone
took 87 to 104 ms, so it would have missed the limit within a quarter of an hour. A bare `LIMIT` does stop early. So a search samples a window, and
narrows it until the sample is all of it. The busiest account's whole page took 14 ms at the median, and 44 ms at p99.

## SQLite

Keys are random, so in one B-tree each would dirty a page of its own. They are ordered by era first, which keeps the pages being written to 20 MB.

We then committed every 100 ms, so as to be prompt, and overlooked that each commit rewrites most of those pages. At 15,000 a second, on a machine and a disk that
other work had overloaded, the lag was 18 s at p99. Under load it now commits every 750 ms, and on eight quiet cores the lag was 1.3 s. Both the pace and the machine
changed between those runs, so they do not show how much the pace gained.

## A bug that the tests found

A run that arrives as a receipt can begin with transfers that another entry brought first. A page that held both got some receipts twice, and failed its own check.
