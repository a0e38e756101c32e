# Fuzzing

> 2027-01-01, `342157d`. **Holds.** Its first runs are of that day's code.

**The problem.** No input may panic a server, and release builds abort on a panic. But a fuzzer cannot guess a signature, so
blind bytes stop at the first check.

- Each target starts from well-signed values of every kind, and asserts more than "no panic": an encoding is the only one, both
  signature backends agree, and a receipt that the protocol accepts is accepted by the checker's own code too.
- The `log` target is a script of commits, prunes, torn tails and damage, on real files.
- The `validator` target is a script too. It signs again whatever the fuzzer mutated, in a liar's name, so the rules themselves
  meet the hostile numbers.

Ten minutes each under libFuzzer (`scripts/fuzz`), on a busy machine, with no sanitizer. No target failed.

| Target | Inputs | Edges |
|---|---|---|
| `answer` | 22,534,337 | 2,957 |
| `ask` | 40,773,139 | 1,889 |
| `chunk` | 82,153,567 | 231 |
| `json` | 22,509,572 | 5,396 |
| `link` | 45,935,611 | 553 |
| `log` | 713,362 | 707 |
| `record` | 86,601,134 | 1,687 |
| `stream` | 23,899,388 | 1,916 |
| `text` | 50,123,561 | 1,397 |
| `validator` | 890,596 | 5,815 |

The only failure came before any mutation. One seed of `validator` restarts after a checkpoint, and found its blobs missing: the
bug [that the simulator found](../incidents/bugs-found.md) a few minutes earlier. These runs predate the last two fixes of
[the review](../incidents/hostile-review.md), to proofs and to letters.

## The decoders that came after `8cf3c353`

On 2027-01-08, tables, parcels, proofs of lanes, drafts and lists of rosters had no target. Holders' files and proofs of many accounts had one, but no seed. The reader of
tables moved to a crate of its own, since a fuzzer cannot reach into a binary.

Each target then ran for two minutes, with inputs of up to 16 KiB. None failed. These runs are shallow: they had the lowest priority, at a load of about 200 on 32 cores.
They predate `31cf71dc`, which changed tenures and added two records. And the drafts in `json` and `proofs` then had a proof for the wrong lane, so
only `holders` got past that check under libFuzzer.

| Target | What is new in it | Inputs | Edges |
|---|---|---|---|
| `answer` | Replies, with rosters, pushes, partial reads and shares | 534,688 | 4,523 |
| `ask` | Requests, with openings of lanes, seals, ballots, tenures and vouches | 1,327,623 | 2,536 |
| `chunk` |  | 1,790,347 | 289 |
| `compact` | Compact batches and certificates | 593,066 | 2,209 |
| `datagrams` | Coded datagrams and shards | 134,565 | 1,401 |
| `holders` | Holders' ceremonies and requests | 350,641 | 4,309 |
| `json` | Rosters, drafts, credits, and proofs of lanes and of many accounts | 338,624 | 7,275 |
| `link` | A signed link as a seed | 1,438,264 | 1,683 |
| `log` |  | 39,600 | 803 |
| `parcel` | A vault's parcels | 398,700 | 1,736 |
| `proofs` | Proofs in which one witness signs any counters | 35,735 | 1,632 |
| `record` | Every kind of record in the golden files | 1,420,042 | 2,194 |
| `stream` |  | 847,552 | 2,325 |
| `table` | Tables of payouts and balances | 8,997 | 1,460 |
| `text` | Short receipts, keys and hints. URLs of vaults and databases | 231,720 | 4,656 |
| `validator` | A liar's ballots, tenures, seals and partial barriers, signed again | 9,733 | 11,643 |

## Not fuzzed

What a holder does with a well-signed hostile message, since each step costs a hash of its passphrase. What the merchant and the indexer read from their own databases, and the bodies of the merchant's API.
A shop's published keys. Nor are TLS, the HTTP server, the gateway's rules, and the TypeScript SDK. Frames, settings and validators' key files [now are](../bugs/U67-parsers-that-were-not-fuzzed.md).
