# Reviewing the speed work

> 2027-01-10, `5e0e1951`. **A record.**

The reviewing model was a model that wrote none of the code, and had half an hour. It read the changes since `61dad17d` on which safety rests.
**The signature kernel is fit to be the default. The rules' changes held. Compact reads had one flaw, [Z4600](../bugs/Z4600-a-retired-key-and-f-liars-prove-a-balance.md).**

## The kernel

It read every line of [`crates/ed25519`](../../crates/ed25519/src/lib.rs), the signature cache's change, and the call to the kernel. It found no fault.

| Question | Why it holds |
|---|---|
| Is a point dropped, or short of weight? | Every lane saves for every size of digit before a plan ends, so nothing stale is read. A part has at most 8,193 points, which fits 16 bits |
| Can weights be guessed? | Each has 128 bits of its own, from a generator that the system seeds for each call |
| Does the proof of bounds cover the real code? | The arithmetic is one generic text, and each element forgets all but its type. It does not cover the instructions' wrappers, which are tested by value |
| Is the `unsafe` sound? | The vector type is private, and is reached only after detection. The one store is through an aligned reference |
| Can a forger turn the kernel off? | Only with a signature on which it and the library differ |

A throwaway test ran on Zen 5, with signatures made by `curve25519-dalek` and judged by `ed25519-zebra`. Keys and Rs had every torsion, messages had 0 to 399 bytes, and keys were three or all distinct.
The kernel accepted all 306 valid batches, of every size to 140 and 13 sizes up to 8,193. It refused all 20,988 with one forgery, which was at every place in the sizes to 140, and all 6,250 with two errors that cancel.

It planted eight faults, and ran only the crate's own tests.

| Fault | Caught |
|---|---|
| Keys told apart by their hashes alone; any one part suffices; s may be the order; no carry between halves; too small a multiple of p | Yes |
| **Weights repeat every eight claims,** which allows forgeries | Only by the new `errors_do_not_cancel_however_far_apart_they_are` |
| A cofactor of 4 | The same |
| Only the first 16 points are checked to be on the curve | No. The equation nearly always refuses such a point too |

What remains: nothing at run time notices a wrong acceptance, and the self-test has only ten signatures. No test shows that the caller's generator is secret. On a machine with no IFMA, no test runs the instructions.

## The rules

| Change | Finding |
|---|---|
| Permits by a universal hash | Sound, by reading. The hash covers all 96 bytes, and its sum is wide enough. A permit is only stored and compared, so each request tests one guess. The secret's other two uses hash it first |
| Logging again only some locks | Sound. A lock that still refers into a batch is in the record that its pin names, and any change copies it out. All three callers pass the index from which their replay starts |
| A vote's few locks in a record of locks | Sound. The anchor's running hash covers that record |
| Passing over peers' listings | Sound, by reading. It compares the whole listing |

The new `no_run_of_votes_prunes_and_crashes_changes_a_lock` replays the log after each of 40 random steps, and compares the locks. It passed 20,000 seeds, and CI runs 50. It has no thaws, recoveries or parked transfers.
Of two planted faults it caught both. The crate's older tests missed one, which logs only the last lock of each run.

## Reads

It read the validators' rounds, proposals and index of recent locks, and the checks of compact proofs in Rust, TypeScript and Go. Only Z4600 was run. By reading:

- Freshness rests on a quorum of barriers under one lineup, and not on the number of witnesses. So twins, anchors and dropped transfers are as they were.
- A lock leaves an account's list only if it has settled, is indexed as frozen, or resets `found_until`. So a later pass misses none.
- A proposal can get a validator to sign credits that it never had. A shop's reckoning uses those only as bounds, unless the validator places that very root. A closed lane's row is never interpolated.
- A proof holds the reader's nonce, so an old one cannot be replayed.

## Not done

It ran no real process, no sweep of the simulator, no fuzzer, nothing in TypeScript or Go, and nothing on Intel. It did not read the libraries' hashes, or the gateway's making of proofs, which clients do not trust.
