# KN16: With its safe defaults, this release is slower than 0.2.0 among ten validators

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that measured the limits of 0.3.0.

**The cause is that vouches are off by default,** so every validator checks every signature. The tester called that Z5506. We had suspected the pacing of batches.

    SIGNATURES=conservative lantern-lab bench --validators 10 --faulty 3:dark --wallets 1000000 --rate 42000 --seconds 8

In 0.2.0, validators took a fifth of the transfers on vouches. Runs marked * met other load.

| | p50 | p99 |
|---|---|---|
| 0.2.0 | 110; 85; 108; 90 | 352; 170; 369; 315 |
| 0.3.0 | 146; 98; 172; 260 | 430; 252; 414; 590 |
| 0.3.0, `--vouches` | 91; 63; 565*; 130 | 244; 223; 1,458*; 291 |
| 0.3.0, batches 25 ms apart | 197; 270; 1,024* | 381; 541; 10,093* |

So it is the price of a safe default, and not the pacing.

**The gateways' cost is partly the pacing** (`dca3d35f`). On the emulator among 16, 0.2.0 took 58; 69; 62 µs, and 0.3.0 took 69; 82; 74. With `INTERVAL=25` it took **73;** 73; 67, and batched 1.45 for each payment, not 1.60. The closer batches save about 6 ms at the median. I saw 19%, and not 31. With slow signatures my cores were full, and all three cost the same.

Vouches stay off, so there is no fix but cheaper signatures. No test in CI shows it.
