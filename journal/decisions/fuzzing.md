# Fuzzing

> 2027-01-01, `342157d`. **Holds.** Its runs are of that day's code.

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

Not fuzzed here: TLS and framing, the HTTP server, configuration and key files, the gateway's rules, and the TypeScript SDK.
