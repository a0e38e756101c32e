# Our own verifier

> 2027-01-10, `f2af993e`. **Holds.** [It has since gained tables, and lanes for AVX2](what-a-signature-costs.md).

## The problem

Signatures were half of a validator's work, and four times their floor. With [safe defaults](safe-defaults.md) they were more, since the quicker library was an alpha release and so was off.
[`crates/ed25519`](../../crates/ed25519/src/lib.rs) replaces that library, and is the default. The lab now uses the default too. It still signs with the library, which takes 9 µs where AWS-LC takes 12.

## What it gained

These are µs a signature, each with its own key, on a Zen 5. Each is the best of many turns, since the machine was busy: medians were up to 1.6 times as much. The crate's example `speed` repeats the first and last rows.

| Signatures together | 1 | 34 | 67 | 312 | 2,048 |
|---|---|---|---|---|---|
| `ed25519-zebra`, the old default | 44 | 17.7 | 17.4 | 15.1 | 14.1 |
| Commonware's | 57 | 5.3 | 4.7 | 4.2 | 3.1 |
| A trial, with its own scalars and buckets in memory | 45 | 3.0 | 2.3 | 1.72 | 1.31 |
| Ours with buckets in memory (`80979119`) | 32 | 2.85 | 2.35 | 1.77 | 1.47 |
| **Ours** | **31** | **2.5** | **2.05** | **1.66** | **1.30** |

The aim was 1.1, and we missed it. The last step sorts the points for each lane, so that running sums stay in registers and emptying a bucket takes one addition for two. It came with one fewer scalar operation, and we did not time those apart.

| Other change | By itself |
|---|---|
| Telling a weak key without copying it | 12 ns of 150 in building a batch, and 10 of 60 in listing its claims |
| Prefetching the signature cache's cells | None that we could show: 1.8% of the verifying threads before, and 2.1% after, in one noisy pair |

With the kernel alone, `solo --committee 100 --wallets 40000000 --gateways 24 --cores 4 --crash-rate 0.01 --reads 300` took 4.75 and 3.9 µs a transfer at 800,000 a second, and 9.9 at 150,000. Its store was in memory.
A third run at 800,000, with the two small changes and a load average near 190, settled only 437,000 a second. One that was offered a million, at a load near 100, settled 702,000 at 4.3 µs. **The aims of 2.5 µs and a million on four cores were not met.** We got no quiet machine with IFMA.

**Without IFMA nothing changed.** On an idle EPYC that lacks it, that command at 150,000 took 28.3, 29.0 and 28.2 µs before, and 29.6, 28.9 and 28.3 after. We met no Intel or ARM processor. ARM now uses `ed25519-zebra` where gateways used Commonware's, and `vpmullq` may be slow on Intel.

## Why it may be the default

| Condition | How |
|---|---|
| Bounds that a program checks | They are in the types. The arithmetic is generic, and a test runs that same code on intervals, on any processor |
| Weights, hashes and scalars | 128 bits each from a generator that the system seeds for each check; Commonware's SHA-512; `crypto-bigint` |
| Agreement | The fuzz target `signatures`, against `ed25519-zebra` and Commonware's: 505,000 scripts under libFuzzer, with no difference. Only the script had coverage counters. **It needs IFMA to reach the kernel** |
| A self-test, and a fall back | Six known answers in each of four layouts, at each start |
| A library confirms a refusal | The kernel halves its way to one signature, and the library checks that. To check the whole group would let one forgery cost ten times a group |
| A review by one who wrote none of it | [Passed](../runs/reviewing-the-speed-work.md) |

We planted 15 faults, and the tests caught 11. Three of the rest got new tests: weights of 8 and of 32 bits, and no check that a point is on the curve. The last is harmless: after the cofactor, x = 0 implies y = 1.
Nothing at run time notices a wrong acceptance.

## What failed

| Tried | Result |
|---|---|
| Scalars by `curve25519-dalek`, or by `crypto-bigint`'s division | 192 and 313 ns for one product. A Montgomery product takes 20, there or in `fiat-crypto` |
| Aligning the stack; reordering an addition's products, or a product's columns | No gain that we could measure. The first stays |
| Three or four square roots side by side | The same as two, which pads less |
| Sharing each doubling among the lanes (`c5ca7b4b`) | 2 µs a group, where we guessed 11: it needs more additions |
| POLYVAL, then SipHash, for the cache's fingerprints | 113 ns, against 63 for SipHash alone |
| Prefetching the directory two groups ahead | About 7 ns of 170 |

We rejected two without building them. Weights of 64 bits would save about 7% of the kernel, at the price of its margin. Sending each point's x would save 0.35 µs, for 64 more bytes a transfer to every validator.

## What stands in the way

The multiplier: a signature needs about 5,000 of its instructions, at 0.14 ns, which is 0.7 µs. Of the 1.30, square roots take 0.36 and are at that limit. Additions take 0.49, against 0.33. The libraries' scalars and hashes take 0.24, and sorting 0.07.

At 800,000 a second, on busy cores, the verifying threads took 2.9 µs a transfer: the kernel 1.85, SHA-256 for the tree and the seal 0.35, the cache 0.13, the operating system 0.14, decoding 0.1, and finding rows 0.05. The formats fix that hashing. Zeroing pages no longer showed.
`solo` sends plain batches. Compact ones cost about 0.13 µs more, mostly in the directory's cache misses. At 150,000 a second the threads took 5.5 µs, since each batch of 156 brings 67 votes and a wake-up.
