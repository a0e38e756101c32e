# Everyone votes, though fewer could

> 2027-01-01, `4c54c3b`. **Holds.**

**The problem.** Every validator checks every sender's signature. That is the floor under its cost for each
transfer. Only a quorum's votes are needed, so up to a third of that work is spare.

**Chosen:** everyone still votes. Asking fewer saved a tenth of a validator's CPU with all up, and nothing with
f dark, which is the case that machines must be sized for. With liars it was slower. With slow validators it
collapsed. It is not kept as a setting, since no operator can know that the next minute will be free of faults.

The other side is the tag `checking-fewer` (commit `10a226d`). It was measured before its last rebase, and so
before the fix "Stop a slow moment from feeding itself".

## What was built

A gateway asks a quorum and `spares` more. Validators take turns to be spared. Those that are not voting, answer
polls slowly, or were late or short in the last 5 s are spared first. The spared get the batch with its
certificate, as `Request::Deliver`, and check no sender. They are all asked after all if the votes take 1.5 round
trips and 20 ms, or if a quorum has replied and some transfer falls short with at most f refusals.

    lantern-lab bench --validators 16 --rate 10000 --crash-rate 0.01 --wallets 300000 --seconds 6 --seed 1 \
        [--spares 1] [--faulty 5:dark|slow|lying]

So 12 of 16 are asked. The machine was otherwise idle: 32 AMD EPYC cores **without AVX-512 IFMA**, where a
signature costs 22 µs, which favours checking fewer. The two sides ran at once, on 16 cores each. The runs are
short, and on loopback. Each cell gives all three runs, in order.

| Faults | Who votes | Validator µs/transfer | p50 ms | p99 ms |
|---|---|---|---|---|
| none | all | 77.9, 74.9, 74.4 | 124, 63, 52 | 275, 178, 193 |
| none | 12 | 67.7, 68.1, 66.6 | 112, 68, 45 | 260, 191, 217 |
| 5 dark | all | 82.7, 81.8, 79.9 | 26, 25, 23 | 137, 131, 122 |
| 5 dark | 12 | 84.2, 81.4, 80.8 | 28, 26, 24 | 141, 97, 116 |
| 5 slow | all | 76.9, 76.7, 74.9 | 141, 93, 60 | 340, 275, 242 |
| 5 slow | 12 | stopped, stopped, 108.6 | stopped, stopped, 479 | stopped, stopped, 5,243 |
| 5 lying | all | 79.3, 78.9, 74.6 | 152, 96, 74 | 315, 270, 176 |
| 5 lying | 12 | 79.1, 75.2, 76.0 | 252, 137, 112 | 729, 492, 328 |

"Stopped" means that the run had not ended after 20 s, and was ended unjudged. Every other run confirmed every
payment and broke no promise.

We did not find the cause of the collapse. A guess: the timer for asking the rest follows the measured round trip,
so once slow voters stretch that, the gateway waits longer for them. A better policy might cure it. None can save
anything with f dark, when every validator left must vote.

## The first attempt overloaded the machine

We first ran 31 validators at 30,000 a second for 10 s, with two spares, 10 faulty and 1,000,000 wallets. We had
assumed IFMA. Without it, the senders' signatures alone need 20 of the 32 cores. These runs compare nothing but
behaviour in overload. Each cell is validator µs/transfer and p99.

| Faults | Who votes | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| none | all | stopped at 50 s | stopped | 107, 36.7 s (a) |
| none | 23 | 100, 16.5 s | 74, 15.3 s | 81, 15.6 s |
| dark | all | 72, 9.6 s | 65, 8.5 s | stopped |
| dark | 23 | stopped | 64, 27.5 s (a) | 47, 0.74 s |
| slow | all | 233, never (b) | 91, 20.4 s | 112, 22.5 s |
| slow | 23 | out of time | 145, never (b) | out of time |
| lying | all | out of time | stopped | out of time |
| lying | 23 | out of time | out of time | out of time |

(a) P5 broke: payments waited over 30 s. (b) Over 32,000 payments were never confirmed, and the checker reported
16 violations, the first under P1. The checker of that day was later found to report a false P1 when so many are
left in doubt. That fits, but we did not keep the records to confirm it.

## An idea that fails: all vote, but only 2f + 1 check

Give each transfer a fixed 2f + 1 validators who check its signature, and let the others vote unchecked. Any
quorum then holds one honest checker, so no forgery is certified, and a third is saved even with f dark.

But those who do not check would lock a forged transfer. A lying gateway could then freeze any victim, by sending
a forgery for its next slot. Nor can they unlock on seeing that the signature is bad. A vote covers the transfer,
not its signature, so the same transfer may be certified elsewhere under a good one, with that very vote. It was
not built.
