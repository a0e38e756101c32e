# What a signature costs

> 2027-01-10, `3d2f64f9`. **Holds.** With IFMA, a validator's cost did not fall.

At full size a signature seemed to cost a validator 3.4 µs, against 1.3 in [its benchmark](own-verifier.md). And gateways spent 32% of a core, over half of their link threads, in the verifier.
The figures here are from a shared Zen 5 with IFMA, on which the same work varies by a third, and from builds with no LTO. Variants of the kernel took turns inside one process.

## Why 3.4

| Step | µs | How we know |
|---|---|---|
| The benchmark: 2,048 together, on a quiet Zen 5 | 1.3 | Measured |
| A validator that keeps up has about 300: a batch of 225, and a certificate | 1.6 | Measured |
| Zen 4 has half the width, and its cores were shared | 2.6 | The profile's 51% of a core, over 195,000 signatures a second |
| Each batch brings 67 votes, so a transfer needs 1.3 signatures | 3.4 | Arithmetic |

So 3.4 was for a transfer, and not for a signature. Counting the multiplier's instructions gives 1.7 µs on a Zen 4 at 3.3 GHz, so the kernel is **within 1.6 times its limit.**
Repeats are hashed and looked up, but not checked again. No batch is split among threads, and waiting batches were already checked as one: on one core and far behind, `solo` took 7.4 µs a transfer, against 11 on four that kept up.

## Lone signatures

A gateway checks each vote, and each answer to a read, as it comes. Alone, a signature is mostly 260 doublings.

| Option | Outcome |
|---|---|
| Check a batch's votes together | Not built. Votes would wait for each other, a liar could spoil each group, and reads would gain nothing |
| **A table for each key of the committee** | Built, in `ed25519/tables.rs`. Nothing waits, and the equation is ZIP-215's own, with no weight |
| Tables of 64 KiB, with no doublings | Not built. By arithmetic they save 0.8 µs, and 100 of them would not stay in the cache |

| µs for one vote | IFMA | AVX2 |
|---|---|---|
| Before | 31 | 45, in the library |
| With tables | 7.6 | 31 |
| And decoding one vector, not two | **7.0** | **22** |

    lantern-lab requests --validators 100 --played 200 --stream --wallets 100000 --rate 12500 --seconds 5 --cores 3

| In turn, with tables alone | Before | After |
|---|---|---|
| The gateway's µs for a payment | 126; 121; 129 | 100; 100; 102 |
| p99, ms | 162; 158; 160 | 158; 162; **168** |
| Of that, the verifier on the link threads (one profile each) | 32 | 8 |

Most of what remains there is the operating system's, for sockets and wake-ups. A table takes 18 KiB, and is made when its key first signs alone. So a process that checks one vote and ends is slower, by about 50 µs by arithmetic.
Certificates were already checked in one equation, at 2.1 µs a vote. Tables take 3.7, so they serve up to eight signatures. The Rust SDK links no kernel, and is as before.

## Without IFMA

The arithmetic is generic, so it needed only other lanes: `avx2.rs` gets the halves of a 52-bit product from two fused multiply-adds. These ran on the Zen 5 with IFMA unused. **We met no processor that lacks it.**

| µs a signature, best | 1 | 8 | 30 | 67 | 300 | 2,048 |
|---|---|---|---|---|---|---|
| The library | 45 | 21 | 20 | 21 | 16 | 14.7 |
| Every multiplication inlined | 293 | 47 | 19 | 13 | 8.5 | 6.4 |
| Inlined, and column by column | 142 | 27 | 11.7 | 8.9 | 6.4 | 5.0 |
| **One shared copy of the multiplication** | | | | **8.2** | **6.0** | **5.0** |

Inlined, one addition of points was 11,000 instructions, which would not fit an older core's cache. Under twelve signatures the library is quicker, and keeps them.

| `solo --committee 100 --wallets 4000000 --rate 100000 --seconds 4 --cores 4 --reads 300 --crash-rate 0.01 --batch-ms 18 --repeats 75` | The library | AVX2 |
|---|---|---|
| A validator's µs for a transfer | 38.9; 42.5; 38.5 | 24.9; 25.9; 26.9 |
| p99, ms | 78; 287; 307 | 48; 52; 48 |

The price is that such machines now trust our kernel too, and spend about 10 ms, by arithmetic, on its self-test at each start. The fuzz target runs every kernel that the processor has, so its test takes 14 s, not 5.
We planted six faults in the new code. The crate's tests caught four, and have cases for the other two now.

## What failed, with IFMA

That `solo` at 150,000 a second took 12.1; 10.7; 11.8 µs before, and 11.9; 11.2; 10.8 after.

| Tried | At 300 signatures |
|---|---|
| Multiplying column by column | 4% slower. One run showed it 9% quicker, and no other did |
| The same, and an addition's products in another order | 2% slower |
| Narrower windows, in case a bucket costs more than we count | The same, and then 3% slower |
| Three square roots side by side | The same |

| Not built | It would save, by arithmetic | Why not |
|---|---|---|
| Keeping the committee's keys decoded for the equation | 1% of the verifying threads | Too little |
| Our own scalars | 4% | That they are a library's is a condition of trusting the kernel |
| Holding certificates until four can share their keys | A tenth of the kernel | It delays settling, and a validator that is behind does so anyway |
| Halving each key's multiplier with a half GCD | An eighth of the kernel | The weights would need a new proof |

## What stands in the way

The multiplier. Outside the kernel, no function takes over 5% of the verifying threads, and the formats fix the hashing. What is left is fewer votes for each transfer, which means larger batches and a longer wait.
