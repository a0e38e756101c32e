# A second reading of 0.4.0's speed work

> 2027-01-10, `2e467ad2`. **A record.**

A model that wrote none of these changes read them, and tried them on real processes. It accepted each, and found three bugs: [Z7480](../bugs/Z7480-a-snapshot-sends-a-held-vote.md), [Z7481](../bugs/Z7481-a-quiet-read-waits-for-the-silent.md) and [Z7482](../bugs/Z7482-our-own-pause-counts-as-a-peers-silence.md). It has not read their fixes.

## Quiet reads (`353cb446`): accepted, with Z7481

It found no gap in the argument, or in either wallet's use of it.

- **Faults, with and without anchors.** Two honest validators vote behind the gateway's back. One is then killed, rebooted, paused or wiped, or the anchor restarts. None of about 1,360 quiet reads confirmed the old slot. Each account had been confirmed before the votes.
- **Wire 7.** Old and new wallets paid by old and new gateways, beside 0, 2, 3 and 4 new validators. Every order was paid, and one from two copies was paid once. An old gateway says 404, and a new one null, within 6 ms. Two validators went back to 0.3.0 under a live gateway, and none counted an invalid message.
- **Z7481.** Beside one validator of 0.3.0 and a new one that hung, a quiet read said null after 3.0 s, where a whole read took 0.03 s. A TypeScript order then took 2 s, and not 0.5 s.
- **`lantern pay --id` made no quiet read,** since its review does a whole read first. So the Rust wallet's quiet path was read, and not run.

## [Votes from the log's thread](../decisions/votes-leave-from-the-log.md) (`2e467ad2`): accepted, with Z7480

The gate is right. It found no lost wake-up, and no vote left while a disk was frozen. The argument about snapshots was false, and 0.3.0 has that hole too.
Under power cuts, pauses and snapshots, with listed gateways, an earlier tester's checker found nothing:

| Anchors | Seed | Seconds | Faults | Receipts |
|---|---|---|---|---|
| No | 11 | 240 | 67 | 21,038 |
| Yes | 12 | 100 | 33 | 7,955 |

## Pauses (`63634511`, `4079789b`): accepted

It found no flaw by reading. The scripts of Z7000, Z7090 and Z7445 did not show their bugs, and anchored validators resumed after pauses. A snapshot in the middle of a load was only read.

## Signatures (`fb867f7e`, `574dedfb`, `d42902b4`): accepted

It checked the product, the digits and the bias by hand. It then delivered receipts with one odd vote: torsion in R, a small or non-canonical R, s + L, -R, or a wrong bit or digit.
All 1,200 had ZIP-215's verdict with IFMA, and all 800 with the same binary on an emulated Haswell, with AVX2. No process fell back to the library. That covers the tables. The AVX2 batch equation ran only in its self-test.

## Waiting by the batch (`224b07b9`): accepted, by reading only

A leaf stops being open only once it is applied, repeated or below the ledger's next. A wait cannot end while a batch of its pass is unlisted.

## Resuming once all in touch have answered (`3086098d`): accepted with two flaws, by reading only

It [reopens Z7000 in part](../bugs/Z7000-two-snapshots-clear-each-other.md#what-is-left), and that takes no liar. So it belongs among the known wrong answers, and not only among the stalls. The other is Z7482.

## Not tried

- Quiet reads across a change of keys, with closed lanes, or with twins.
- An anchor slower than 1.5 s.
- AVX2 batches of twelve or more.
- Any run of `224b07b9` or `3086098d`.
