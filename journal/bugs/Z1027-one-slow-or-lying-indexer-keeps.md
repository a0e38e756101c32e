# Z1027: One slow or lying indexer keeps a restored wallet from paying, beside an honest one

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

The first of two indexers gives one true transfer every 0.7 s. `lantern pay --id` uses all of its 30 s there, and never asks the second. It says `unsure`: "no indexer has shown them".
Each try gains 42 of 1,000 transfers. The way out that the guide offers is `--not-paid-before`, which can pay twice.

- **Promise:** B7, R1. history: "Nobody need trust one".
- **Cause:** `crates/client/src/wallet/recall.rs:210` renews an indexer's turn with each new transfer, without bound. By reading, Python shares this, and TypeScript does not.
- **Script:** `z1027_one_lying_indexer.py`. **Control:** the first says nothing at all, and the payment takes 4 s.
- **Fix:** ask the indexers side by side, or end each turn on time.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1027_one_lying_indexer.py) shows it.
