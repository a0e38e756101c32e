# Accounts in pages

> 2027-01-01, `6ae5942`. **Holds.** Each shard's opening accounts now [share one page](../decisions/fewer-misses.md).

A validator with 40 million accounts must stay within 6 GiB. Runs of two minutes showed 4.4 GiB, and we took that for the answer.
Nine minutes into the first long run it was 6.1 GiB. Only 2.5 million accounts had been opened, which is 0.15 GiB.

The ledger has 1,024 shards, and each kept its accounts in one list, with 3% to spare, that grew by an eighth. Addresses are random,
so every shard runs out within the same few seconds: after 1.25 million new accounts, or 280 s at the full rate. Each then moves
from 2.6 MB to 2.9 MB. No new block fits where an old one was, and an allocator that uses huge pages can return little of such a
hole. We did not prove this inside the allocator. The timing and the size fit, and the change below removed the growth.

More room to spare would only put the same step off. So a shard is now a list of pages of 512 accounts, and a full page never moves.
A lookup reads one more pointer, from tables of 2 MB in all. The figures are in
[the results](../runs/runs-on-one-machine.md#forty-million-wallets).
