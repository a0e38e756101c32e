# The baseline

> 2027-01-01, `94449d3`. **A record.** It is of `fb2a8e5`.

The tag `baseline` is `fb2a8e5`, the first commit in which a wallet paid through real gateways and validators, and the load
verified the receipts. Later versions are measured against it.

    lantern-lab bench --validators 10 --wallets 4000000 --rate 15000 --seconds 30 --out run --json

In three runs on an idle machine with 32 cores and no AVX-512 IFMA, it confirmed all 450,000 payments with a p99 of 62.5,
55.3 and 53.8 ms. A validator took 53 to 59 µs a transfer, and 459 MiB.

We expected the work after it to show here, and [it does not](first-runs-on-many-machines.md#against-the-first-version). At this
size the cost is small batches and their signatures, which nothing since has touched. A benchmark that would tell the two
apart needs far links or a large committee, and [each of those runs](../incidents/full-scale.md) is too dear to repeat three times.
