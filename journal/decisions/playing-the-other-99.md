# Playing the other 99

> 2027-01-01, `6bda85f`. **Holds.**

Only 100 validators at 150,000 transfers a second prove the target, and they need fifty machines. `lantern-lab solo`
runs one, and plays the rest. The question was how much of the rest to play. Every figure here is from one run on a
32-core machine at a load average of 35 to 500, so none is a result.

**Peers.** Running 99 real cores in the lab would take 99 ledgers of 3 GB. But the real validator sees only their
connections, and honest peers hold the same entries. So they share one feed, and each has its own key, port and two TLS
connections. That was worth the trouble: fixed costs dominate at low rates. With a committee of 100 and 200 batches a
second, a transfer cost 30.6 µs at 20,000 a second and 9.7 µs at 150,000.

**Checkpoints.** Real peers compute the state and sign what they computed. Doing that needs a second sorted ledger of 40
million accounts, so we did not build it. Signing whatever the validator says would be a check that cannot fail. The
peers endorse a state that holds as many transfers as their cut. At the end the lab fetches the last checkpoint and
compares it with the checker's linear fingerprint at that cut, which is 200 KB to copy. With a few transfers left out of
the lab's sums on purpose, both that check and the one on the final state failed, as they should. A cut that the
validator proposes itself is not compared; the very first run ended on one, at odds of 1 in 100.

**Whose limit is it?** Offered 500,000 a second, a run settled 414,000, and nothing said whether the validator or the lab
was behind. So `held_back` counts the turns on which a gateway was waiting for votes, and the validator's metrics are
kept. Offered 700,000, it settled 298,000 with `held_back` 0.98, and its rules' thread was occupied for 29 of 30 seconds.

**Without IFMA.** The verifier picks its code from CPUID, and has no switch. Rather than hide the feature from the process,
`scripts/build-without-ifma` builds a copy with that one test replaced by `false`. A bare signature went from 3.9 µs to
23.5, and a transfer from 9.7 to 27.4. The conservative backend, in the usual build, took 14.3 µs for a bare signature.
So on a processor without IFMA the "fast" backend may well be the slower one. That needs measuring on such a processor.

**A surge that was the lab's.** The first large `--surge` seemed to show payments queued for 13 s. They were waiting in the
lab: it signed a million ahead, and the rest at about 90,000 a second. Now a surge is signed whole before the run. The
same surge then ended in the second after it was meant to, with no payment slower than 1.7 s.

**Floods.** Of the five, only unfunded transfers pushed honest p99 past a second: 1,245 ms, in bursts about four seconds
apart. That matches a client's debt running out, after which it could take the whole window again. With a gateway that
lets a client hold only as much as it has earned, p99 was 156 ms.
