# Earlier checks, and where documents weakened a promise

> 2027-01-08, `f3792ddb`. **A record.**

These stood in [the page of promises](../../check/promises.md). "Latest" and "present" mean that commit.

## The checks

A check runs real processes under load while nodes fail. It records what every client sends and gets back, and holds that record to each promise. [The manual](../../check/promises.md#how-the-check-works) says how.

**The latest check is [28 runs on one machine](checking-anchors-and-thawing.md), of debug builds up to `f3792ddb`.** They include anchors, reboots, thawing, a send log in a table and a vault.
Two are controls, which take a machine or its memory back with no anchor, and spend money twice as [stated](../../docs/security.md#old-and-lost-disks). No other found money spent twice, or a payment reversed.
They excuse two checks, of [J21](../bugs/J21-split-vote-read.md) and [J22](../bugs/J22-second-signature.md), which no design can mend. With that, 20 passed, two failed through mistakes in the check, one when a paused gateway got a signal from outside, and these failed on a heavily loaded machine:

| Act | What broke |
|---|---|
| Every validator reboots, with no anchors | A payout took 34.7 s, of which 17.5 s were the validators' doubt |
| `fill`, beside the worst liars | A store went 1% over its budget ([Z12](../bugs/Z12-leeway-beyond-the-budget.md)) |
| Both indexers come back, and fill their holes from a vault | A restored wallet would sign nothing for 39.5 s |

The acts that are known to stop the network, such as a lost disk beside `f` silent validators, were not played again. The journal has [the earlier](the-check-on-new-seeds.md) [runs](checking-every-promise-again.md).

The check does not reach most of [the known issues](../../README.md#known-issues), so a pass does not clear them.

**The runs on many machines, below, are of older code.** They left out faults under which that code [spent money twice](../bugs/README.md). The present code has been checked only on one machine.

**On `6562336` the check passed at third size, and was not run at full size.** That code is `2efc42b` with [three fixes](../incidents/attacking-the-last-changes.md#a-third-round).

**It passed at full size on `2efc42b`,** at its one run on that code. It had [failed there three times](checks-of-the-promises.md#the-eighth-run-full-size-and-it-failed-after-the-split), on code whose flow control has since been replaced.

| Run | Commit | Network and load | Faults | Payments confirmed | The slowest | Result |
|---|---|---|---|---|---|---|
| [`third-size`](../../scenarios/third-size.toml) | `6562336` | 100 validators, 16 of them lying, on 50 three-core machines in four regions. 50,000 a second for 370 s | As in the next row | All 18,314,644 | 17.2 s | No promise broken |
| [`full-size`](../../scenarios/full-size.toml) | `2efc42b` | 100 validators, 16 of them lying, on 50 eight-core machines in four regions. 40 million wallets, and 150,000 a second for 570 s | Kills, pauses, power cuts, cut and lossy links, wrong clocks, starved processors, and wiped, damaged, old, slow and full disks. A partition of 8 s | All 84,644,303 | 20.0 s | No promise broken |
| [`upgrade`](../../scenarios/upgrade.toml) | `8cd3987` to `2efc42b` | 10 validators on as many machines, one of them lying, with an indexer and a merchant service. 7,500 a second for 180 s | A rolling upgrade, kills, cut links, and wiped and old disks. A partition of 8 s | All 1,336,418 | 9.7 s | No promise broken. A first run failed, through [a fault of the test](../replaced-tests.md#the-indexers-rows-are-read-with-the-final-ledgers) |
| [An outside client](checks-of-the-promises.md#three-runs-with-one-queue), written from the protocol's page | `260a6af`, which is older | 7 validators, two indexers and a treasury, on one machine. 600 a second for 105 s | Kills, pauses, and wiped and old disks. An indexer loses its database, and the treasury gets an old one | All 63,486 | 6.0 s | No promise broken |

At full size, all 84 honest ledgers matched the record, and nine outside audits found the supply exact. Two validators that were cut off for four minutes were current within 52 s of their return.

**It found one defect, which has since been mended.** A validator with half the disk budget that it needs [stood still for two minutes](the-last-check.md#one-validator-stood-still-for-two-minutes), when it should have fetched a checkpoint.
So it took 161 s to catch up after the partition, against a limit of 180.

This is how often each promise was put to the test.

| Promise | What was counted | `full-size` | `upgrade` |
|---|---|---|---|
| P1 | Receipts verified | 91,206,196 | 1,371,714 |
| P2 | Transfers sought in every final ledger | 85,512,134 | 1,372,916 |
| P3 | Slots for which a sender signed two transfers | 9,759 | 2,742 |
| P4 | Overdrafts tried, and ledgers summed | 1,453 | 316 |
| P5 | Payments timed against the limit of 30 s | 84,650,049 | 1,357,321 |
| P6 | Transfers abandoned or withheld | 857,066 | 13,911 |
| P7 | Certificates delivered | 5,051 | 1,690 |
| P8 | Reads checked for freshness | 172,369 | 13,829 |
| P9 | Final ledgers of validators that lagged or crashed | 73 | 9 |
| P10 | Final ledgers of validators that lost a disk | 10 | 2 |
| Vouching | Forgeries that won no vote | 14,497 | 481 |
| The payment feed | Payments shown, or reported as a gap | 1,424 | 683 |
| The merchant service | Invoices paid, each once | | 18,000 |
| The indexer | Transfers held, each once | | 1,373,084 |

Three more runs at full size had 33 validators attacking, and three had 33 that never answered. None broke a promise. [Performance](../../docs/performance.md) has their times.

**These runs did not include** [the lab's floods](../../crates/lab/README.md#floods-and-surges), or many hostile senders in league with 33 attackers. We ran that last ourselves, on `2efc42b` at third size, and **[it broke P5](../incidents/thirty-three-attackers.md#the-run-again).**
The indexer and the merchant service did not run at full size. The treasury met no Byzantine validator, and was not checked on the last code.

The raw results are in [results/promises.jsonl](../../docs/results/promises.jsonl). The journal has [these runs and their rehearsals](the-last-check.md), and [every earlier check](checks-of-the-promises.md), the failed ones too.

## Where the documents weaken or contradict

These quote the documents as they were. [The last table](#what-became-of-each) says what became of each.

| | Touches | What the document says |
|---|---|---|
| W1 | P2, P3, P10 | design, "The limit on recovery": a restored disk must be declared with `lantern recover`, or the validator "counts among the `f` for safety". The rule has no such condition, nor has P10 on the same page. security, "Known limits", opens with "None of these lets money be spent twice", and then lists this one. |
| W2 | P3, D45 | design: "After a loss, a validator may sign a second transfer for a slot". The brief and P3 say at most one. The status page may then accuse an honest validator. |
| W3 | P5, D4, D41 | README, security and performance: 33 attackers with hostile senders "break P5", and the target was not run that way at full size. promises still says "A flood starves no honest payment". |
| W4 | P5, D36 | design adds conditions that the brief lacks: load below capacity, clocks within Δ, batches that arrive within W, and checkpoints that come before the disk budget is spent. |
| W5 | P6, D5 | promises: a transfer must be sent again if all that held it lose their disks. security: attackers can delay finishing with no bound. |
| W6 | P7 | design: the merchant service takes receipts of at most 2 MiB, and a sender can make one of 21 MB. |
| W7 | P8, D16 | design, "The limit on reads": a hidden certificate of an equivocator is listed and not counted, and the list itself may be "incomplete". README says without a condition that balances "count every payment made before the read began". |
| W8 | P9 | promises: "No time is promised". design: a validator that is far behind stops voting, and one that installs a checkpoint "stops for a few seconds". The brief says "while staying online". |
| W9 | P10, D24 | design: if over `f` lose their disks at once, none recovers. A recovery also needs a quorum of the *others*, so one lost disk beside `f` silent validators stops the network. Damage to the last 250 ms before a power cut is not noticed. |
| W10 | D2, D74 | history: "After a restart it answers searches at once", even from an old or empty database. |
| W11 | D2, D3, D60, D64 to D66 | exchanges, "What it cannot learn": after a restore the service forgets invoices, approvals and which payment a refund returned. If its send log goes back too, it may pay twice, send a cancelled payout, or freeze its account. |
| W12 | D3, D20 | design: validators keep a receipt for as little as 70 s, and have none for what they got from a checkpoint. With no indexer, a sender that was away can never get its proof. |
| W13 | D6, D33, D41 | design: depth is "a price, not a cap". security lists ways to crowd out others from many addresses. SECURITY counts each of these as a vulnerability. |
| W14 | D17 | security: "Reads and checkpoints have no bound in time", and one read was held for 61 s. A wallet reads before it signs, so this bounds no payment either (P5). |
| W15 | D27 | `deploy/validator.toml`: the budget is "The most disk that the store may use", and the validator "warns, and then stops". operating: "Its disk budget never stops it", and it may go beyond it. |
| W16 | D29, P10 | design: a clock that steps back across the loss of a disk makes the validator unsafe, unnoticed. One that is ahead during a recovery fences it until that time comes. |
| W17 | D30 | design says that they "cannot keep signers busy through an honest" turn. security says "They can spoil an honest turn". |
| W18 | D39 | gateway: "No payment is missed without" a gap; but "While more than `f` validators are silent or lying, a gap waits", and a gateway can hide a payment. |
| W19 | D46, D48, D57 | README: wallets "cannot sign twice by accident". wallets, "Limits": a restored wallet can, and can freeze its account. SDK: without an indexer it "cannot tell that an older reference was paid". |
| W20 | D59 | merchants, "Outages": "a payment made in time still pays its invoice". "Missing payments", on the same page: a busy shop "may expire its invoice". |
| W21 | D71, D74 | history: with no peer or archive "the hole stays"; rows damaged later go unnoticed; ClickHouse 18.16 does not survive a power cut. |
| W22 | D80 | releases: "The image has never been built or run". CHANGELOG lists it as part of the release. |

Those are of the documents of 8fbde3f. These came with the fixes, and are what the fixes cost.

| | Touches | What the document says |
|---|---|---|
| W23 | D77 | releases: the store's version 3 came in one step, as 4 and 5 have since. A validator can go back to 8fbde3f only by giving up its store, and recovering. |
| W24 | D90 | operating, "After a reboot": beside `f` silent validators, one that has rebooted waits for its operator. exchanges: a reboot halts the merchant service's signing until it is resumed. |
| W25 | D70 | exchanges: an instance that starts, or was paused for two seconds, waits until every other has checked in or is retired, unless it had seen that one to be down. |

### What became of each

| | Mended | Left, and in [the known issues](../../README.md#known-issues) | Note |
|---|---|---|---|
| W1 | [V1](../bugs/V1-old-disk.md), [Z262](../bugs/Z262-a-prompt-report-that-cannot-be-followed.md) | | What only an anchor prevents is [a stated limit](../../docs/security.md#old-and-lost-disks). |
| W2 | | | [J22](../bugs/J22-second-signature.md) is [a stated limit](../../docs/security.md#old-and-lost-disks). |
| W3 | [L3](../bugs/L3-attackers-take-the-processor.md) | [Z71](../bugs/Z71-a-flood-from-many-addresses.md), [L2](../bugs/L2-spoiled-turns.md) | D4 has not been run at full size on the mended code. |
| W4 | [V6](../bugs/V6-fast-clock.md), [K8](../bugs/K8-full-validator-waits.md) | [Z71](../bugs/Z71-a-flood-from-many-addresses.md), [Z72](../bugs/Z72-a-liar-fences-out-a-slow-link.md), [L2](../bugs/L2-spoiled-turns.md) | |
| W5 | | [J3](../bugs/J3-abandoning-delays-reads.md) | A transfer whose every holder loses its disk exists nowhere, and leaves no account stuck. |
| W6 | [J12](../bugs/J12-long-receipts.md) | | |
| W7 | [V9](../bugs/V9-late-rival.md), [Z6](../bugs/Z6-a-third-rival-after-a-reboot.md) | [J21](../bugs/J21-split-vote-read.md) | |
| W8 | [V5](../bugs/V5-overtaken-download.md), [V8](../bugs/V8-lost-feed.md), [R1](../bugs/R1-starved-laggard.md), [X4](../bugs/X4-dripped-checkpoint.md), [L5](../bugs/L5-sitting-on-fetches.md) | [L2](../bugs/L2-spoiled-turns.md), [Z10](../bugs/Z10-no-room-to-catch-up.md) | The pause to install a checkpoint is within the 60 s of P9. |
| W9 | [V3](../bugs/V3-watermark.md), [V7](../bugs/V7-damaged-blob.md) | | [K10](../bugs/K10-lost-disk-beside-f-silent.md) is [a stated limit](../../docs/security.md#old-and-lost-disks). |
| W10 | [I9](../bugs/I9-answers-before-catching-up.md) | | |
| W11 | [K5](../bugs/K5-forgotten-invoices.md), [K6](../bugs/K6-answers-before-catching-up.md), [M2](../bugs/M2-restores-that-wait-for-nobody.md), [M4](../bugs/M4-restore-forgets-what-was-acknowledged.md), [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md), [Z169](../bugs/Z169-a-hidden-witness.md) | | For a merchant service whose send log is in files, this is a [limit](../../docs/security.md#known-limits). |
| W12 | | [K3](../bugs/K3-every-indexer-is-down.md) | |
| W13 | [L6](../bugs/L6-run-logged-by-its-square.md) | [K9](../bugs/K9-frozen-accounts-fill-disks.md), [Z71](../bugs/Z71-a-flood-from-many-addresses.md) | |
| W14 | [J9](../bugs/J9-a-slow-read-released-with-quick-ones.md), [L5](../bugs/L5-sitting-on-fetches.md) | [J3](../bugs/J3-abandoning-delays-reads.md), [L2](../bugs/L2-spoiled-turns.md) | |
| W15 | [K8](../bugs/K8-full-validator-waits.md) | [K12](../bugs/K12-burst-over-budget.md), [Z12](../bugs/Z12-leeway-beyond-the-budget.md) | |
| W16 | [V2](../bugs/V2-slow-clock.md), [V6](../bugs/V6-fast-clock.md), [N3](../bugs/N3-fast-clock-remedy.md) | | |
| W17 | [X5](../bugs/X5-lying-backup.md) | [L2](../bugs/L2-spoiled-turns.md) | |
| W18 | [G1](../bugs/G1-feed-missed-a-payment.md), [C15](../bugs/C15-a-hostile-cursor.md), [Z48](../bugs/Z48-a-stored-cursor-hides-a-payment.md), [K11](../bugs/K11-a-false-gap.md) | | |
| W19 | [C2](../bugs/C2-a-link-is-paid-twice.md), [C4](../bugs/C4-an-old-folder-pays-again.md), [Z42](../bugs/Z42-a-pending-row-pays-again.md), [Z186](../bugs/Z186-a-lock-that-one-validator-holds.md) | [K4](../bugs/K4-a-restore-signs-a-rival.md), [Z248](../bugs/Z248-a-silent-gateway-made-a-wallet-forget-a-lock.md) | |
| W20 | [M6](../bugs/M6-invoices-expire-after-an-outage.md), [M9](../bugs/M9-backdated-unit.md), [Z58](../bugs/Z58-a-fourth-gateway-is-not-heard.md), [Z194](../bugs/Z194-every-gateway-hides-a-payment.md), [Z170](../bugs/Z170-an-old-payment-hides-a-missing-one.md) | | |
| W21 | [I4](../bugs/I4-lost-receipts-called-complete.md), [J15](../bugs/J15-clickhouse-that-cannot-sync.md), [Z61](../bugs/Z61-damage-that-is-not-yet-found.md), [Z147](../bugs/Z147-an-altered-copy-of-a-month.md), [Z155](../bugs/Z155-a-survey-sampled-the-keys.md), [Z160](../bugs/Z160-an-archive-stops-looking.md), [Z162](../bugs/Z162-a-damaged-list.md) | [K3](../bugs/K3-every-indexer-is-down.md), [Z158](../bugs/Z158-unseen-changes-on-an-old-clickhouse.md), [Z159](../bugs/Z159-a-stray-insert-hides-a-loss.md) | |
| W22 | | [J20](../bugs/J20-image-never-built.md) | |
| W23 | | [Z191](../bugs/Z191-no-way-back-one-release.md) | |
| W24 | [Z192](../bugs/Z192-a-reboot-halts-the-treasury.md) | | With no anchor, a validator's wait is [a stated limit](../../docs/security.md#old-and-lost-disks). For a merchant service whose send log is in files, this is a [limit](../../docs/security.md#known-limits). |
| W25 | [Z102](../bugs/Z102-the-survivor-needs-the-operator.md), [Z193](../bugs/Z193-an-instance-that-returns-alone.md) | | For a merchant service whose send log is in files, this is a [limit](../../docs/security.md#known-limits). |
