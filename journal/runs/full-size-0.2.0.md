# Four full-size runs of 0.2.0

> 2027-01-09, `806db036`. **A record.**

Each case ran once, with 100 validators and 40 million wallets. A model then traced their tails. Run 3 was offered 500,000 a second, and in run 4 a region was cut off for 8 s.

Marks: [m] measured, [r] read in the code, [a] argued. Times are in ms unless marked.

**Runs 3 and 4 share one bug: the payment feed collapses and stays collapsed.** Siblings spread the harm. Run 1 was the host. Run 2 missed through one validator's six slow seconds.

| [m] | 1. Dark | 2. Hostile | 3. Peak | 4. Outage |
|---|---|---|---|---|
| Settled a second | 149,308 | 150,404 | 470,380 | 148,979 |
| Confirmed: p50, p99, slowest | 274, **655**, 1,918 | 414, **1,409**, 3,408 | 1,163, **10,093**, 32,924 | 967, **12,190**, 29,639 |
| p99 outside the episode | 414 (seconds 1-45) | 737 (without 36-41) | | |
| Spendable, p99 | 795 | 1,573 | 10,355 | 12,452 |
| Reads: p50, p99 | 819, 1,606 | 1,491, 2,621 | 2,294, 5,046 | 1,311, 14,287 |
| Abandoned: p50, p99 | 819, 1,245 | 1,245, 1,933 | 1,278, 3,080 | 942, 11,797 |
| A validator's µs a transfer | 14.5 | 16.5 | 8.0 | 15.4 |
| Gateways' `long replies` threads, % of a core | 0 | 0 | 1-31; **90 on gateways 5, 6** | **51-83 on 7 of 11** |
| Validators' `lookup` threads, % (a few machines) | 4-15 | 7-14 | 18-58 | 21-35 |
| Gateways whose traces survive | 12 of 12 | 12 of 12 | **2 of 24** | 7 of 11 |

Run 2 merges the honest shards' histograms. Its ledgers were not judged.

## 1. Dark: the host (sure)

- Validator 98's machine lost 4-7% to steal until second 44, and then 8-60% [m]. Each second's p99 follows that (correlation 0.87). The worst, seconds 56 and 64, had 60% and 59%.
- "60% idle" comes from a sample that covers only seconds 19-37.
- The checkpoint was built in seconds 38-43, with p99 336-361 [m].
- The 950 ms run's data were not kept.

## 2. Hostile: one episode, on a higher floor

- **The miss** is seconds 36-41. Validator 74 was the last voter for 71% of the slowest hundredth [m]. Its rules' thread used 85-95% of a core, against a median of 38-44%. Steal stayed at 7%, and no checkpoint was being built.
- **The cause is unknown.** The same hit validators 41 and 88 in run 3, and 85 in run 4, with no attackers [m]. In those, only the rules' thread slowed, by 2 to 4 times. It touches memory at random, so I suspect the host's paging [a].
- **The floor** is 737, against 664. "Waiting to verify" averages 135 (was 52), while verifying takes 9 (was 24) and the wait for the rules 19 (was 40) [m]. Verifying threads were mostly idle, so this is the deliberate wait for a vouch [a].
- `903c7d16` makes validators wait when their rules are half busy [r]. Here the median was 45% busy, and vouched for 18% [m]. With `f` silent, a vouch needs all 34 who do not wait, so a far waiter pays two round trips [r]. It is the likely small regression. I showed the cost of waiting, but did not bisect.
- **Reads improved** from 19,923 to 2,621, and abandoned transfers from 9,962 to 1,933.

## 3 and 4. The feed collapses (sure of the bug; fairly sure that it is the main cause)

The loop, in `feed/source.rs` and `engine/links.rs` [r]:

1. Each SDK merchant follows every gateway after 5 s. So each gateway serves all 120 payments a second.
2. If its fast sources are 500 ms late, **all 63 slow sources are asked for the same receipts.** That is up to 8,000 certificates of 67 votes a second.
3. Every page is checked before anyone asks if it is wanted. Fast sources' pages wait behind those, and so stay late.
4. After 3 s a poll is made again from the same place. The late page is checked and dropped, and the next is larger.

Evidence [m]:

- Afflicted gateways took in 20-25 MB/s more, and their machines were 2-13% idle.
- In run 4, gateways 4, 5 and 6 used 2.4 cores, against the others' 1.0. They did so **until the load ended, 25 s after the backlog had gone.**
- Z700 recorded the same symptom. So the bug is old, and needs a trigger.

**Run 4** drained at 240,000-318,000 a second for five seconds, and then at 123,000-175,000 [m]. But 470,000 is no fair measure: that took 24 gateways' machines, and this had 11, each shared with its load. Expect about 265,000 [a].

**Run 3** was set back when validator 88 slowed in seconds 8-10 [m]. Gateways 5 and 6 were collapsed in seconds 11-22, the only span sampled.

- In a backlog, every gateway passes a 24th of its senders to each sibling, however slow [r]. A wallet's second gateway passes to the same home. Taking back takes 5 to 10 s.
- Each receipt restarts both clocks, so a busy sender may never escape [r]. The eight examples of waits over 30 s are one busy sender's [m].
- "For a sibling" labels a passed transfer's whole wait, even at its first gateway [r].
- "Waiting to verify" is not new. With the rules' wait it was 238, against 226 in `91427587` [m].

## The wrapper and the leftovers

- No latency or rate was touched. Run 3's last receipt came in second 60, and validators began to stop at about 68 [m].
- Gateways' states were lost. So **run 3's breakdown covers 8.5% of payments, and no collapsed gateway.** Its gateway CPU, link bytes and "busiest machine" are wrong: those machines were really 2-19% idle. Run 4's are partial too.
- Run 3's gateways still ran on 10 of run 4's 12 machines, at 12-19% of a core each [m]. That is minor.

## Reproductions [m]

These ran on eight cores of a busy machine. A cell lists each run. The second of A and B used the unpatched binary. A letter names a trial patch. **F:** slow sources re-read notices, and one fetches at a time. **P:** senders are passed only when cut off. **V, N:** always or never wait for a vouch.

    LAB=target/release/lantern-lab
    FEED="bench --validators 31 --faulty 10:dark --gateways 6 --cores 5 --wallets 400000 --rate 8000 --patience 60 --out run"
    $LAB $FEED --sdk-wallets 200 --seconds 25                    # A
    $LAB $FEED --sdk-wallets 200 --seconds 36 --freeze 1@10+8    # B
    $LAB scenario slow-home.toml --out run                       # C
    $LAB scenario drain.toml --retry shipped --out run           # D
    $LAB bench --wan --validators 16 --faulty 5:dark --wallets 200000 --rate 12000 --seconds 10 --out run    # E

| Case | Figure | As it is | With the trial |
|---|---|---|---|
| A. Feed, no fault | Confirmed, p50 | 291; 844 | F: 146; 193 |
| | Confirmed, p99 | 819; 6,160 | F: **1,000**; 729 |
| | Merchants, p50 | 6,095; 8,520 | F: 373; 4,522 |
| B. Feed, 8 s outage | Drain, s | 27; 43 | F: 13. F and P: 4; 5. No SDK wallets: 3 |
| | Confirmed, p99 | 22,282; 42,992 | F: 14,156. F and P: 9,568; 9,699. No SDK wallets: 8,389 |
| | Certificates checked for feeds | 1,188,637 | F: 96,576 |
| C. One starved sibling of four | Payments over 6 s | 7.4%; 7.9% | P: 0.7%; 1.6% |
| | Confirmed, p99 | 11,010; 11,272 | P: 5,177; 9,175 |
| D. 8 s outage, shipped wallets | Drained a second | 84,769; 62,907 | P: 79,607; 66,880 |
| | Batched for each confirmed | 1.09; 1.07 | P: 1.08; 1.07 |
| D with `long-drain.toml` (20 s) | Drained a second (batched) | 57,196 (1.16) | P: 67,497 (1.15) |
| D with `--retry impatient` | Drained a second (batched) | 63,451 (1.11) | P: **33,569 (3.19)** |
| E. Vouches | Confirmed, p99 | N: 348; 361 | V: 582; 582 |

In B's first run the collapse outlasted the load by a minute, and merchants saw only 4,841 of 7,200 payments. It needs gateways short of cores: without `--cores`, B drained in 4 s. A milder C showed nothing.

## Cures, best first

1. **Fetch each payment once.** Delete slow sources' own fetching, and keep one small pool of fetches for all. Check a page only if it is awaited, and only its unseen bundles. F is only a sketch: one liar can hold its single fetch for 3 s, and I ran no tests on it.
2. **Delete homes in a backlog.** With shipped wallets they saved nothing (D), and made five to ten times as many payments wait over 6 s (C). Keep passing for a gateway that is cut off. Taking back, and the grace for silences, can then shrink. **The price:** wallets that copy every second halve the drain, and promise D43 goes. If that is too dear, pass only senders that have come twice. Confirm at full size.
3. **Give a merchant a few witnesses,** not every gateway. Today, adding gateways adds no room for feeds.
4. **Let busy rules cause a wait only for near gateways,** or undo `903c7d16`. It should give back up to 70 ms under attack [a].
5. **Lab:** report each machine's worst second of steal. Sample the rules' thread's page faults and instructions. Flag missing gateways' states, and fail a run whose merchants miss payments.
