# The final runs on one machine

> 2027-01-08, `ad77b8da`. **A record.**

Sixteen validators meet the aims for lossy links and failures, and 100 on one machine are not shown to. A network of ten costs about what it did in `8cf3c353`, with fewer bytes and a lower p99. `solo` costs more, under a harder load.

Every measured run is here. In each, every honest payment was confirmed, and there was no violation. Times are in ms, and costs in µs for a transfer. Lag is the p99 of `load_lag_ms`.
But for the runs against the first version, the machine was virtual and otherwise idle, with 32 AMD EPYC cores and no AVX-512 IFMA. Under 0.9% of its time was stolen.

## Against `8cf3c353`

The builds took turns, each with its own lab. No run made a checkpoint. Loopback's bytes are the kernel's count over the whole command, for each transfer, so they include the load's and the checker's.

    lantern-lab solo --committee 100 --wallets 4000000 --rate 150000 --seconds 15 --cores 8

| Build | Seed | p50 | p99 | Validator | Rules | A bare signature | Loopback's bytes | MiB | `vouched_share` |
|---|---|---|---|---|---|---|---|---|---|
| `8cf3c353` | 31211 | 51.8 | 90.2 | 23.93 | 0.72 | 19.64 | 310 | 857 |  |
| `ad77b8da` | 675 | 28.5 | 254 | 29.30 | 1.25 | 18.10 | 471 | 1,277 | 0.09 |
| `8cf3c353` | 16875 | 54.3 | 100.4 | 24.27 | 0.68 | 17.93 | 310 | 867 |  |
| `ad77b8da` | 13587 | 27.2 | 252 | 28.45 | 1.14 | 17.89 | 470 | 1,278 | 0.06 |
| `8cf3c353` | 23582 | 53.3 | 96.3 | 24.26 | 0.72 | 17.85 | 310 | 867 |  |
| `ad77b8da` | 19256 | 27.4 | 252 | 29.38 | 1.27 | 17.89 | 475 | 1,277 | 0.07 |

Since `bd9f2fe7`, `solo` plays a round trip and repeats. So this does not prove that the validator is dearer. Nor did we rule that out. The p99 may be that of payments which waited a round trip, but we did not trace it.

    lantern-lab bench --validators 10 --faulty 3:dark --wallets 4000000 --rate 100000 --seconds 15

| Build | Seed | p50 | p99 | Lag | Validator | Rules | Gateways | Loopback's bytes | A link's | MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `8cf3c353` | 12948 | 320 | 1,360 | 21.0 | 26.26 | 0.83 | 36.60 | 3,054 |  | 753 |
| `ad77b8da` | 4889 | 102 | 307 | 9.3 | 25.50 | 0.85 | 33.21 | 2,515 | 91.9 | 909 |
| `8cf3c353` | 22972 | 131 | 590 | 9.3 | 24.85 | 0.72 | 32.19 | 2,976 |  | 751 |
| `ad77b8da` | 23967 | 101 | 291 | 7.4 | 23.83 | 0.76 | 31.59 | 2,518 | 91.9 | 913 |
| `8cf3c353` | 12089 | 184 | 1,131 | 14.4 | 25.76 | 0.77 | 34.43 | 3,019 |  | 751 |
| `ad77b8da` | 1508 | 105 | 328 | 7.7 | 24.87 | 0.83 | 33.12 | 2,518 | 91.9 | 913 |

The newer lab polls less in a backlog, so the gain in p99 may not all be the product's.

## Against the first version

The same command, with `--rate 50000 --seconds 10`, had eight cores of a busy machine with IFMA. So only the costs count, and not the p99.

| Build | Seed | Validator | Gateways | Seven validators and the gateways | p99 |
|---|---|---|---|---|---|
| `fb2a8e5` | 25027 | 12.67 | 22.83 | 111.5 | 201 |
| `ad77b8da` | 2010 | 10.98 | 21.62 | 98.5 | 186 |
| `fb2a8e5` | 9783 | 12.56 | 21.17 | 109.1 | 244 |
| `ad77b8da` | 15925 | 11.25 | 21.83 | 100.6 | 254 |
| `fb2a8e5` | 18768 | 12.36 | 21.63 | 108.2 | 256 |
| `ad77b8da` | 5867 | 10.97 | 21.03 | 97.8 | 94 |

## The wide area

    lantern-lab bench --wan --wallets 200000 --seconds 15 --loss 1 [--burst 4] \
        --validators 16 --faulty 5:dark --rate 12500 --reads 25 --crash-rate 0.01
    lantern-lab bench --wan --wallets 200000 --seconds 15 --loss 1 [--burst 4] \
        --validators 100 --faulty 33:dark --rate 500 --gateways 1

Late is the share of packets that the emulator held up. Over 1% voids a run's times, and has a star.

| Validators | Loss | Seed | p50 | p99 | Slowest | Lag | A link's bytes | Late, % | Busy, % |
|---|---|---|---|---|---|---|---|---|---|
| 16 | Random | 30873 | 248 | 295 | 509 | 3.2 | 187 | 0 | 34 |
| 16 | Random | 2965 | 248 | 295 | 639 | 3.3 | 187 | 0 | 34 |
| 16 | Random | 18358 | 248 | 291 | 636 | 3.2 | 188 | 0 | 34 |
| 16 | Bursts | 12332 | 303 | 565 | 1,115 | 3.7 | 188 | 0 | 35 |
| 16 | Bursts | 16430 | 266 | 614 | 1,175 | 3.5 | 188 | 0 | 32 |
| 16 | Bursts | 12495 | 307 | 565 | 953 | 3.5 | 189 | 0.01 | 33 |
| 100 | Random | 10860 | 275 | 524 | 643 | 5.0 | 1,225 | 0.82 | 77 |
| 100 | Random | 7782 | 266 | 463 | 699 | 4.9 | 1,229 | 0.57 | 77 |
| 100 | Random | 16338 | 275 | 520 | 712 | 4.7 | 1,228 | 0.50 | 78 |
| 100 | Bursts | 7126 | 475 | 942 | 1,343 | 3.5 | 1,185 | 5.03\* | 68 |
| 100 | Bursts | 22396 | 467 | 1,008 | 1,335 | 4.0 | 1,171 | 4.17\* | 66 |
| 100 | Bursts | 29606 | 459 | 729 | 1,316 | 4.3 | 1,182 | 5.40\* | 68 |

The failures had no loss, two gateways and no anchor. `FAULT` is `--hang-gateway-at 4` or `--reboot-at 4`.

    lantern-lab bench --wan --wallets 200000 --seconds 15 --validators 16 --faulty 4:dark --rate 12500 --sdk-wallets 50 FAULT
    lantern-lab bench --wan --wallets 200000 --seconds 15 --validators 100 --faulty 32:dark --rate 500 --sdk-wallets 20 FAULT

The first three times are the p99 of the worst ten seconds. The SDKs' rest on only 500 or 200 payments.

| Validators | Fault | Seed | SDK wallets | SDK merchants | The load | Its p50 in all | Its p99 | Its slowest | Lag | A link's bytes | Late, % | Busy, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 16 | Hang | 29120 | 860 | 1,213 | 2,392 | 270 | 2,359 | 2,699 | 4.0 | 103 | 0 | 27 |
| 16 | Hang | 9808 | 901 | 1,196 | 2,294 | 270 | 2,294 | 2,660 | 3.9 | 103 | 0.02 | 26 |
| 16 | Hang | 12397 | 893 | 1,196 | 2,425 | 266 | 2,392 | 2,705 | 3.8 | 103 | 0 | 26 |
| 16 | Reboot | 29821 | 340 | 664 | 356 | 236 | 340 | 605 | 3.6 | 109 | 0.03 | 31 |
| 16 | Reboot | 32569 | 307 | 639 | 307 | 236 | 295 | 616 | 3.6 | 109 | 0.04 | 32 |
| 16 | Reboot | 26910 | 315 | 647 | 320 | 234 | 307 | 632 | 3.5 | 109 | 0.10 | 30 |
| 100 | Hang | 8300 | 950 | 1,294 | 1,294 | 459 | 1,229 | 1,873 | 4.5 | 677 | 0.40 | 74 |
| 100 | Hang | 13988 | 1,098 | 1,229 | 1,376 | 463 | 1,278 | 1,860 | 5.3 | 666 | 0.30 | 73 |
| 100 | Hang | 25897 | 926 | 991 | 1,213 | 422 | 1,081 | 1,437 | 5.4 | 734 | 0.34 | 73 |
| 100 | Reboot | 6024 | 877 | 1,163 | 901 | 483 | 885 | 1,458 | 6.4 | 1,083 | 2.24\* | 78 |
| 100 | Reboot | 1708 | 950 | 1,278 | 926 | 447 | 893 | 1,382 | 6.3 | 1,072 | 1.63\* | 77 |
| 100 | Reboot | 20566 | 893 | 1,000 | 877 | 430 | 860 | 1,208 | 6.5 | 1,083 | 1.45\* | 80 |

## The figures that these replace

`solo` had IFMA, 40 million wallets and 100 s. Each cell lists three runs, and each run made a checkpoint.

| µs a transfer | `0a79fc8` | `2efc42b` | Ratio | Aim |
|---|---|---|---|---|
| The rules' thread | 1.44, 1.30, 1.45 | 0.86, 0.87, 0.87 | **0.59, 0.67, 0.60** | 0.5 |
| The whole process | 10.3, 10.2, 10.4 | 9.4, 9.4, 9.3 | | |
| Only checking a signature | 5.2, 5.2, 5.2 | 5.1, 5.1, 5.1 | The process costs 1.9 times this | 2 |

Without AVX-512 IFMA, a transfer costs 26 to 27 µs, of which 18 are the signature. `0a79fc8` cost the same there.

The network of ten had the command above.

| µs a transfer | `fb2a8e5`, the first version | `0a79fc8` | `c9c473b` | Ratio to `0a79fc8` | Aim |
|---|---|---|---|---|---|
| With IFMA | 80, 88, 95 | 78, 85, 89 | 66, 65, 71 | **0.85,** 0.76, 0.80 | 0.8 |
| Without it, and with every core busy | | 230, 223, 226 | 213, 216, 211 | **0.93, 0.97, 0.93** | 0.8 |

With IFMA, each validator took about 8 µs, and the gateways 12 to 13. Part of the saving comes from batches that are further apart, which adds up to 26 ms to the median payment's time at this load.

**In calm,** with all ten validators and 15,000 transfers a second, the two are alike. These three runs of each took turns on an otherwise idle machine, without IFMA.

| | `0a79fc8` | `c9c473b` |
|---|---|---|
| p99, ms | 58, 41, 36 | 38, 45, 41 |
| A validator's µs a transfer | 42, 39, 40 | 39, 43, 41 |
| The gateways' | 81, 75, 78 | 66, 74, 70 |

**Lossy links** among 16 were of `4d201117`, on 16 cores of a busy machine.

| Packets lost | p50, ms | p99, ms | Aim |
|---|---|---|---|
| 1%, at random | 252, 252, 250 | 365, **655**, 381 | 400 |
| 1%, with `--burst 4` | 315, 303, 324 | 557, 565, 631 | 700 |

In the run that missed, the slowest payments spent 345 ms being verified, and 12 on the links. In the last run with bursts, the emulator was overloaded.
