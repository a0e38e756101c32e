# The check of `ac682283`

> 2027-01-10, `ac682283`. **A record.**

The tester was a model that wrote none of the product. It recorded what clients sent and got back while nodes failed under load and keys changed, and held each record to the promises with [the outside check](../../check/README.md).

**No record of this build shows money spent twice, a lost receipt or a wrong ledger. Nine of ten runs passed. The one with anchors failed:** a validator [outgrew its disk budget while its anchor was down](../bugs/Z4881-no-pruning-while-an-anchor-is-down.md).
The seeds were drawn at random, before the build was made. No limit was changed, and no run was repeated.

**This is not quite the code that ships.** `5eb68326` came afterwards, and took back one rule of how a gateway rations relayed fetches ([Z4900](../bugs/Z4900-a-short-reply-refunds-a-fetch.md)).

## The runs

All had release builds, and seven validators of which two were Byzantine. Up to three ran at a time, at ordinary priority, on a shared machine of 32 cores. The check noted no stall of the machine in any.
Each excuses `P8/undecided`, which is [J21](../bugs/J21-split-vote-read.md). The build calls itself `c9d5e449`, which differs only in documents. The keyring was a debug build, from a commit that differs only in gateways and the lab.
[The raw lines](../../docs/results/promises.jsonl) have every run of this page, but for the two of `scripts/test-promises`, which passed.

| Seed | Run | Load average | Transfers | Faults | J21 | Slowest payment | Result |
|---|---|---|---|---|---|---|---|
| 195042 | The whole timetable | 60 to 246 | 204,512 | 140 | 762 | 9.3 s | Passed |
| 212452 | The whole timetable | 16 to 71 | 212,270 | 139 | 614 | 9.3 s | Passed |
| 610482 | The whole timetable, with a keyring | 99 to 184 | 233,191 | 181 | 420 | 12.0 s | Passed |
| 673135 | The whole timetable, `-send-log-table -vault` | 56 to 184 | 222,182 | 140 | 670 | 7.3 s | Passed |
| 676798 | The whole timetable of `-anchor` | 60 to 246 | 177,948 | 91 | 512 | 6.7 s | **Failed:** `D27/over-budget`, twice |
| 692265 | `-faulty dark` | 40 to 122 | 160,924 | 127 | 464 | 7.3 s | Passed |
| 973651 | `-faulty worst` | 102 to 181 | 164,150 | 127 | 152 | 7.9 s | Passed |
| 688460 | `-faulty fickle` | 40 to 122 | 166,414 | 127 | 309 | 8.6 s | Passed |
| 899957 | `-typescript`, dark, eight acts (1) | 40 to 122 | 58,735 | 41 | 365 | 12.1 s | Passed |
| 588292 | Four changes of keys among 16 other acts, with a keyring (2) | 60 to 246 | 148,235 | 103 | 485 | 14.9 s | Passed |
| 676798 | To trace that failure: one anchor down for 40 s | 37 to 41 | 17,820 | 14 | 43 | 1.9 s | **Failed:** `D27/over-budget`, 25 times |

The slowest payment counts only time with a quorum.

1. That flag does nothing in the default timetable, so we named the acts that use it: `silent-gateways,kill,false-delivery,pause,false-glance,blackout,split,storm`.
2. `kill-two,new-key,twin,wipe-two,new-key-blackout,twin-copy,new-key-wiped,old-disk,new-key-and-liars,wipe,absence,reboot,kill,split,thaw,treasury-lane,call-off,reload,hung-gateway,roster-move`. Five keys changed, with the real commands. Wallets, the shop, both indexers and the keyring were told nothing.

Between them, the two keyrings were asked for 7,003 payments and 1,152 that they had to refuse. They were killed 68 times, of which 12 went back to an old folder and 16 to the phrase. The auditor verified 100 proofs of reserves.

## What the check lacked

We compared the brief and today's documents with [the list of promises](../../check/promises.md). It had no row for the keyring, screening, proofs of reserves, `move-all`, the rule for overload, or naming a spoiler. They are now D181 to D188.
The check could verify a new committee, but its clients could not follow one, and no act changed a key. It now has [four such acts](../../check/README.md#new-keys), and [a keyring](../../check/README.md#a-keyring).

Both were tried on the older `a536ca7f`, and each found a fault there that the final runs no longer show:

| Seed | Run | What broke |
|---|---|---|
| 7 | The four acts, `kill` and a keyring | `D1/false-refusal`, 8 times: [Z4880](../bugs/Z4880-a-gateway-that-is-behind-refuses-a-receipt.md), which was new. `D183/screened`, 3 times: [Z4820](../bugs/Z4820-a-held-deposit-is-spent.md), which another tester had just found. `D6/exit`, 6 times: our mistake, since a retired key is right to refuse to start |
| 8 | The acts of (2) | `D183/screened`, 7 times. `D21/status`, once: our mistake, since the check did not know the status 426 |

Z4880 needs a gateway that lags just as a roster opens, and seed 8 did not meet it either. So its own test is better evidence of its fix than our one run is.

## The false gap of the last check

[That check](checking-a536ca7f.md#a-gap-with-nothing-missed) failed on `D40/false-gap`, and could not rule out the new feed. Its record was gone, so we played its shape on that build and on 0.2.0, each under its own check, with a throwaway act.
A gateway was paused for 6.8 s while 10,400 transfers turned the logs over. Subscribers with no SDK followed accounts that were not paid meanwhile. We then asked each honest validator whether it had pruned the place in their cursor.

| The subscriber | Rounds with a gap, on `a536ca7f` | On 0.2.0 |
|---|---|---|
| Moves to another gateway after 5.3 s | 2 of 6 | 2 of 6 |
| Stays at the paused one | 5 of 6 | 0 of 6 |
| Is at another throughout | 0 of 6 | 0 of 6 |

In every round with a gap, at least four of the five honest validators had pruned that place when the pause ended, and all had 6 s later. There was none in one round with a pause and no pruning, nor in one with pruning and no pause. No payment was missed.

**So the shape is [K11](../bugs/K11-a-false-gap.md), and 0.3.0 meets it more often than 0.2.0 did,** since [a gateway no longer compares sums](../decisions/a-feed-is-proved-by-its-client.md). That the first failure had this cause remains an inference.
The check is as strict as it was, so it may fail so again. It did not in these runs. It now records the cursors around each gap.

## The promises, and a verdict on each

"Held" means that no record of this build refutes it.

| Promise | Ids | Verdict |
|---|---|---|
| Confirmed means a quorum's certificate | P1 | Held |
| A vote is saved before it is sent. No confirmed transfer is lost | P2, D3 | Held. No power was cut |
| At most one certificate for a slot | P3 | Held, across committees too |
| At most one vote of a validator for a slot | P3 | Held for each life. [A later life may sign again](../bugs/J22-second-signature.md), and we did not count how often |
| The supply is fixed, and no balance is negative | P4 | Held |
| An honest sender is confirmed within 30 s with a quorum | P5 | Held |
| Anyone can finish a transfer, or deliver a certificate. An equivocator keeps its money | P6, P7, D5 | Held |
| A quorum read reflects all that was certified before it | P8 | **Broke** only as J21 |
| A laggard catches up online. An old or empty disk does so before it votes | P9, P10, D2 | Held, for absences far short of ten minutes |
| A fault costs time, and never a right answer | D1, D6 | Held |
| A validator keeps within its disk budget | D27 | **Broke** while its anchor was down: Z4881 |
| Anchors notice old disks, and their own faults cost only time | D102 to D105 | Held |
| The feed shows every payment or a gap, and no gap while logs are whole | D39, D40, D144 | Held |
| A wallet pays an id once, and its exit codes are true | D46 to D51 | Held |
| A lying gateway cannot fake a delivery or a glance | D86, D136 | Held in TypeScript. Rust's were not played |
| Invoices, deposits, payouts, statements and indexers | D58 to D65, D67, D68, D71 to D74 | Held. The slowest request to a shop took 21.7 s |
| Thawing, moving, lossy links, short receipts, reloads and twins | Among D106 to D146 | Held, for those that the check judges |
| Keys change under load, and clients follow. A retired key wins no new receipt beside `f` liars | D180 | Held. [A quorum of retired keys](../bugs/Z4804-retired-keys-keep-their-power.md) was not tried, nor a change with anchors |
| A keyring pays an id once, streams each deposit once, and spends nothing that is held | D181 to D183 | Held, for 24 accounts. No restore came in the midst of a payment |
| A proof of reserves is of one moment, and for one challenge | D184 | Held. A balance's exact value was checked only in sum |
| `move-all`, a shop's screening, overload, naming a spoiler | D185 to D188 | Not tested |
| 150,000 transfers a second among 100 validators | D4 | Not tested here |
| Upgrades from 0.2.0 | D77, D168 | [Tested apart](upgrading-from-0.2.0.md) |

The rows of the list that name only tests, and the scenarios, were no part of this check.
