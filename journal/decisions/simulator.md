# The simulator: a hundred thousand seeds, and proof that they can fail

> 2027-01-01, `e10a23c`. **Holds.** Its table is of that day. `crates/sim/planted-bugs.toml` lists the present planted bugs.

## Making a seed cheap

A signature takes tens of microseconds to check, and a committee checks each one many times. Fake signatures
would be fastest, but then forged receipts and repeated signers would go untested. Remembering whole messages
misses the same checkpoint inside different pages. So a simulated `Network` remembers each good signature:
every message is decoded and verified, and the arithmetic is done once. The checker still does its own.

Runs are short, most committees have 4 or 7 validators, and ticks are 10 to 40 ms. Limits that such a run would
never reach were scaled down with it: checkpoints are due after kilobytes, the limit on parked bytes can be
set, and the ledger is copied in slices of one chunk.

Seeds 0 to 99,999 found no violation and took every rare path. They took 4,047 s of CPU, or 40 ms each, and
470 s on 16 threads of a crowded machine. Fifty had 100 validators. They held 26 million votes, 634,000
checkpoint adoptions, 99,000 installs and 107,000 recoveries. That sweep came before the last two fixes in
`bugs-found.md`; seeds 0 to 9,999 passed again after the first of them. A second full sweep, after the changes for a committee of 100,
failed at seed 40973. A third, on the commit that fixed that (`e741adb`), had no violation. Earlier sweeps found most of the bugs there, one of them no sooner than seed 42977.

With `f + 1` liars, 15 of the first 40 seeds double spent, and the checker reported it.

## Checking causes as well as harm

A forgotten vote becomes a double spend only with more bad luck. So the simulator also compares each restarted
validator with what it had said and synced, and each signed state with the last.

## Planted bugs

They are edits to a copy of the tree, not `cfg` flags, so the shipped source holds no trace of them. The price
is that an edit goes stale when its line changes. The script checks every edit on every run, and says so.
All 27 took five minutes. A panic here is the validator's own assertion, or its refusal of its own disk.

| Bug | First seed | Caught by |
|---|---|---|
| vote-before-fsync | 4 | P2 Durable |
| quorum-one-short | 0 | P1 Confirmed, P5 Live, P8 Fresh |
| repeated-signer | 2 | P1 Confirmed, P5 Live |
| lock-lost-on-restart | 1 | P2 Durable |
| settling-without-funds | 7 | Panic |
| credit-applied-twice | 0 | Panic |
| read-skips-locks | 0 | P8 Fresh |
| recovery-without-fence | 15 | P10 Amnesia, P3 Unique |
| broken-checkpoint-chain | 1 | Chain |
| checkpoint-of-f-plus-one | 1161 | Chain, P2 Durable |
| pruning-drops-locks | 7 | P2 Durable |
| pruning-drops-parked | none | the test `a_parked_transfer_outlives_pruning` |
| pruning-drops-needed-batches | 1 | Panic |
| blob-not-checked | 70 | Panic |
| feed-hides-pruning | 63 | P2 Durable, P9 Catch-up |
| vote-ignores-balance | 0 | P4 Conserved, P7 Deliverable, P9 Catch-up |
| vote-for-any-settled-slot | 2 | P3 Unique |
| vote-while-recovering | 59 | P10 Amnesia, P3 Unique |
| recovery-adopts-no-locks | 196 | P10 Amnesia, P3 Unique |
| recovery-counts-itself | 15 | P10 Amnesia, P3 Unique, P4 Conserved |
| read-does-not-meet | 0 | P8 Fresh |
| read-hides-undecided | 4 | P8 Fresh |
| read-takes-the-highest | 17 | P8 Fresh |
| parked-never-wakes | 2 | P2 Durable |
| receipt-never-widened | 313 | P7 Deliverable, P9 Catch-up |
| nobody-finishes | 0 | P2 Durable, P6 Finishable, P8 Fresh |
| no-relay | 23 | P2 Durable, P5 Live, P6 Finishable, P9 Catch-up |
| outline-passed-over-too-readily, added later | 66 | P2 Durable, P9 Catch-up |
| every-outline-passed-over, added later | 15 | P8 Fresh |

The first table was wrong. It showed `pruning-drops-parked` and `read-takes-the-highest` as caught, both at seed
6494. That seed was failing on a real bug, in the payment feed. The script now runs each catching seed on the
sound build too. The second bug then needed a new check, because the history checker works out its own median
and never sees the client's. The first is still caught by no seed of the first 5,000, since little stays parked
through a checkpoint, so a scripted test covers it.
