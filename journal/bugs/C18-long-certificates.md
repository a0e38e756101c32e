# C18: A gateway exhausts a payout's memory

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A gateway made each certificate 3.3 MB long, and sent each receipt with its own. 256 rows took over 800 MiB.

## The cause
A run kept all its bundles until it ended, however long they were.

## The fix
A gateway may add 32 MiB to a run, and is then left for the rest of it. If no other finishes the run, it ends early as pending. The wallet stores what it has, and sends the rest at once.

## What it cost
If the hostile gateway is the only one, the outbox on disk still grows by each long receipt, since those are the only proofs. A direct caller of `Client::pay_all` must send the rest again, as the merchant service does.

## Tests
`client/tests/long_certificates.rs`, which also sees every row paid. Outside testing's case failed before the fix, and passed after it.

## The independent attack
With the limit lifted, the test failed: 128 rows took 424 MiB. The outbox's growth on disk was not attacked, and is as stated above.
