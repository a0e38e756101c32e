# Votes are lists of Ed25519 signatures, not BLS aggregates

> 2027-01-01, `4c54c3b`. **Holds.**

**The problem.** With 100 validators a receipt holds 67 signatures, and 5,198 bytes. BLS signatures add up to
one. But they add up cheaply only over the same message, and our votes need not match.

**Chosen:** Ed25519. BLS makes a receipt nine times smaller. Without IFMA it also checks a unanimous certificate
in half the time. But that did not show in a validator's whole cost, and p99 was worse in every kind of run. And
33 liars whose votes differ can make a certificate cost eight times as much, where a list costs the same whatever
they do. An aggregate also loses the single votes that prove that a validator signed twice.

The other side is the tag `bls-votes` (commit `32d6f88`). It was measured before its last rebase.

## What was built

Real validators and gateways vote with BLS (`blst`, signatures in G1), and `bench` and `solo` run end to end,
checker included. A certificate is one signature, and a bitmap of voters for each different list of shortfalls. A
gateway holds votes until a quorum has replied, and checks like votes together, under random weights. It does that
on the thread of its rules, which may explain some of the latency. The unit tests, vectors and TypeScript SDK were
not ported, and the ceremony takes no proof of possession.

All figures are from an otherwise idle machine: 32 AMD EPYC cores **without AVX-512 IFMA**, which favours BLS.
Each cell gives all three runs, in order.

## One batch of 750, with 100 validators

    cargo run --release -p lantern-protocol --example vote_costs

The gateway's figure is for checking 67 votes and making the certificate. The validator's is for decoding and
checking that. Times are ms on one core, each the median of 31. A `solo` ran on the other cores, hence the scatter.

| Votes | Scheme | Gateway | Validator | Lone receipt | Receipt bytes |
|---|---|---|---|---|---|
| all whole | Ed25519 | 3.6, 3.5, 3.5 | 2.7, 2.2, 4.1 | 2.8, 2.2, 4.1 | 5,198 |
| | BLS | 9.0, 9.1, 9.4 | 1.3, 1.3, 2.2 | 1.2, 1.2, 2.2 | 573 |
| all say "not yet" to the same 10 | Ed25519 | 5.4, 3.5, 3.5 | 2.5, 2.2, 2.2 | 2.4, 2.2, 2.2 | 7,878 |
| | BLS | 8.9, 8.8, 8.8 | 1.2, 1.2, 1.2 | 1.3, 1.2, 1.2 | 613 |
| four honest views of "not yet" | Ed25519 | 3.7, 3.5, 3.5 | 2.3, 2.2, 2.2 | 2.5, 2.2, 2.2 | 7,470 |
| | BLS | 13.8, 13.8, 13.8 | 2.0, 2.0, 2.0 | 2.1, 2.0, 2.0 | 759 |
| 33 liars each refuse another run | Ed25519 | 3.5, 3.5, 3.5 | 2.2, 2.2, 2.2 | 2.2, 2.2, 2.2 | 5,330 |
| | BLS | 59, 68, 66 | 13.0, 17.5, 17.8 | 13.6, 17.9, 17.5 | 1,054 |
| 33 liars refuse nearly all | Ed25519 | 3.9, 3.8, 5.1 | 2.5, 2.5, 2.6 | 2.5, 2.5, 2.5 | 101,954 |
| | BLS | 47, 45, 44 | 11.9, 11.5, 10.6 | 10.7, 12.6, 10.8 | 97,678 |

Signing takes 19 µs against 179 µs. Three earlier runs of BLS, with nothing beside them, agreed within 4%. In the
table's order, the gateway took 8.8, 8.8, 13.7, 43 and 43 ms, and the validator 1.2, 1.2, 2.0, 10.3 and 10.5 ms.
The factor of eight above is from those. The last two patterns are the worst case, in which the certificate needs
the liars' votes. A gateway leaves them out when it has enough others.

With IFMA we have one run, on a busy machine. A lone Ed25519 receipt took 0.44 ms there. A BLS one took 0.93 ms,
or 7.8 ms with 33 liars.

## End to end

    lantern-lab bench --validators 16 --rate 10000 --crash-rate 0.01 --wallets 300000 --seconds 6 --seed 1 [--faulty 5:lying]
    lantern-lab solo --committee 100 --rate 150000 --wallets 300000 --seconds 6 --seed 1

| Run | Scheme | Validator µs/transfer | Gateway µs/transfer | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 16, all up | Ed25519 | 77.9, 74.9, 74.4 | 116, 118, 117 | 124, 63, 52 | 275, 178, 193 |
| | BLS | 76.0, 76.8, 77.6 | 108, 106, 108 | 158, 141, 154 | 369, 291, 332 |
| 16, 5 lying | Ed25519 | 79.3, 78.9, 74.6 | 107, 105, 111 | 152, 96, 74 | 315, 270, 176 |
| | BLS | 72.7, 80.2, 79.0 | 119, 106, 112 | 258, 275, 279 | 533, 1,098, 488 |
| solo, 100 | Ed25519 | 34.8, 32.9, 36.5 | | 64, 63, 66 | 130, 126, 135 |
| | BLS | 35.0, 35.8, 33.8 | | 86, 87, 85 | 168, 170, 164 |

Each `bench` had 16 cores. Every run confirmed every payment and broke no promise. The lab's mixed liars make
at most three votes differ here, so this is far from the worst case. In `solo`, the lab signs and adds the other
votes itself, and that time counts as latency.

Earlier, BLS `solo` for 10 s with 1,000,000 wallets cost 36.4, 31.8 and 30.8 µs, with p99 166, 152 and 152 ms. All
six BLS runs of 31 validators at 30,000 a second overloaded the machine, and were stopped after 50 s. Ed25519
[overloaded it too](checking-fewer.md).

**A wrong guess.** We expected BLS to cost validators more even without liars. On this processor it did not.
