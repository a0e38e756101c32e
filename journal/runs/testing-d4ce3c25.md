# Testing `d4ce3c25`

> 2027-01-09, `d4ce3c25`. **A record.**

Three models that wrote none of the product tested its unchanged programs, for 50 to 60 minutes each, on a busy machine. They found 37 bugs, from Z1400 to Z1455.
Six more then attacked the fixes, and found 51, from Z1640 to Z1721. [The index](../bugs/README.md#the-bugs-of-619b9194) has them all.
The rest of their reports follows in their own words, so some leads have since been mended. Their storms and checkers are not in the project.

## The records

| Run | Size | Result |
|---|---|---|
| `storm.py`: an earlier tester's, with damage and no wipe, hot backups, anchors' faults and moves, vaults, rosters, lanes, streams, two devices, and a mix with 619b9194 | 7 judged records of 4, 5 and 7 validators; 159 episodes; 103,831 receipts | Z1405. Five `receipt_expired`, of which the four that I looked at fell in episodes that struck the archive (Z1003). One needless gap (K11). Receipts lost after the archive was wiped and peers had pruned. See the leads. Its other alarms were the rig's |
| The same, not judged | Three | Two ended on a fault of the rig. In one of 10 validators the judge crashed, after its live checks and feeds had passed. Both faults are mended, the second with no rerun |
| The outside check, seeds 14001 to 14005 | 398,772 receipts | Four passed, with J21 and J22 excused. 14002 had one `P5/late`, at 30.7 s |
| `lantern-lab bench --chaos`, at 1,500 a second | Four runs, of 4, 7 and 10 validators | Three passed. Seed 1402 broke P5 while my other runs shared its cores, and passed when it ran alone |
| `circles.py`: all rejoin at once | 202 rounds | Held |
| `twins.py`: two processes with one key | 64 rounds | Held |
| `rivals.py`: two devices, single links cut | 4,200 slots | None froze |
| `archives.py`: damage, absence, old disks | 36 rounds | The sampled account lacked no receipt |
| `disaster.py`: over `f` disks lost | 9 runs | Z1401, twice |
| Earlier scripts, once each: A11 to A15, E1 to E3, Z1004 to Z1008, Z1017, Z1060 to Z1063, Z1065, Z1090 | 20 | None shows |

## Every promise

"Held" means that these runs did not break it, at their small size. "Known" means that an open bug breaks it, which I did not play again.

| Verdict | Promises |
|---|---|
| **Broken, new** | D93 (Z1400, Z1402); B7 and P5 (Z1400); D117 (Z1401); R6 (Z1403, Z1404); N14 and D25 (Z1405) |
| **Broken, by known bugs that showed** | B4, and P3's first half (J22); B11 and P8 (J21, in flagged reads only); D20, R1 and D1 (Z1003); D40 (K11); R5 and D3 (W44, with no vault and a wiped archive) |
| Held, in the records | B1 to B3, B5, B6, B8 to B10, B12, B14, B15, R2, R4; P1, P2, P4, P6, P7, P9, P10; D2, D5 to D19, D21 to D24, D26 to D29, D31, D37, D39, D41, D43, D46 to D51, D58 to D65, D67, D68, D71 to D74, D83, D86, D89, D100, D102 to D112, D118, D120, D122, D124, D130, D137 to D139, D143, D145, D146, D150; N7, N9, N10, N15, N42 |
| Held, in the part that a probe or an earlier script covers | B13 (short absences), D32, D38, D77 (both ways with 619b9194), D81, D82, D90 (with anchors, or none dark), D114, D115; N1, N3 to N5, N8, N11 to N13, N16 to N21, N23 to N25, N27 to N29, N33, N40, N50, N51, N56 to N58 |
| Held above, but known to be broken by triggers that I left out | R2 and N8 (Z1093, O21); D5 (Z570, Z1015); D27 (Z12); D28 (O9); D29 (A8); D32 and N11 (A4, A7, A16); D39 (Z1000, Z1001); D41 (Z71); D43 (Z1014); D105 and N9 (A6, A10); D118 (Z1011); N20 (Z1002); N33 (Z1054); N50 (Z1009, Z1019); and the wallets' and services' rows that the README lists |
| Not tested: scale | B16 to B18, D4, D36, D131, D134, D162, D166, N26 |
| Not tested: the core | R3, D30, D33 to D35, D42, D44, D45, D76, D84, D91, D94, D101, D119, D121, D125 to D127, D132, D133, D135, D142, D144, D151, D154, D155, D157 to D161, D163 to D165, D168; N2, N6, N22, N30, N31, N34, N36, N41, N43, N46 to N49, N52 to N55 |
| Not tested: others' parts | D52 to D57, D66, D69, D70, D75, D78 to D80, D85, D87, D88, D92, D95 to D99, D113, D116, D123, D128, D129, D136, D140, D141, D147 to D149, D152, D153, D156, D167; N32, N35, N37 to N39, N44, N45, N59 to N127 |

## Leads

### Validators and gateways

- A gateway said `missing_predecessor` 9 s after the predecessor's receipt, at the end of a stall. Its sibling confirmed the transfer 0.1 s later. By reading, `Sender::stall` counts earlier `pending` time towards the 3 s, and votes that are seconds old make the verdict. Seen once.
- A lookup gave 404 83 ms after that slot's receipt was given. Seen once.
- Seed 14002: a payroll took 30.7 s with a quorum, across a reboot of all validators. The machine was overloaded.
- A store that is set aside whole keeps its room. By arithmetic, at the guide's sizes too little is left to go on voting. At 9 MB it recovered.
- By reading, a peer on 619b9194 says `Voting` during its own roll call, so "a validator is safe from these once it has upgraded" may need upgraded peers too.
- By reading, `relog_state` logs cursors before parked entries, so a cut between the two could pass over a parked receipt.

### Clients and connectors

- **In three storms, a payer held a receipt that was in time, and the shop expired the invoice and refunded it as late.** The shop seems to have seen only a later receipt of the same transfer. The guide admits two dates. But its cure, to post the payer's receipt, does not work once `refund_late` has asked for the refund, about a second after the expiry. It has no script.
- By reading: a search that was given up is forgotten if `merchant init` is run again and writes the same `opening_at_init` (`books/opening.rs`).
- By reading: after a lost machine, a shop's refund of a withdrawal that is still `discovered` is unmatched. Repeating the request does not credit it.
- By reading: `POST /v1/receipts` notes its duty to deliver only after 2 s, so a kill or a hang-up meanwhile loses that.
- By reading: `?wait=` on an invoice is not woken by a cancel or a short receipt at the other instance.
- Not tried: holders (only read), HSMs, the explorer, the browser's till, disk faults, lying gateways, and a reserve above one unit.

### The operator's tools

- After `--accept-loss`, with the only backup behind 150 kbit/s, the others fetched nothing in three minutes (two runs). At 1.5 Mbit/s they did. 99 validators that fetch from one may meet the same.
- `genesis describe` takes `https://h:7400`, `h:0` and `0.0.0.0:7400`. `genesis verify` passes a folder whose `rosters.json` is junk (see O14).
- After a new `init`, books that are `learning` gave a treasury `balance` that was 300.00 too high, with status 200, until the write-off. It is like H6.
- By reading: `anchor setup` through another host name, as the table's owner may use, says "ready" and gives the key no id. `recover` does not report damage in closed segments below the checkpoint, so it passes a damaged archive's backup. A new `init` forgets a search that was given up, if both inits wrote the same figure. A store that is set aside whole may leave too little room to recover, at real sizes.
- Not tried: systemd, the package itself, the container, Prometheus live, ClickHouse, buckets, and liars.

### The fixes of anchors and rejoining

- Enrolling on a fast clock dates the key file in the future, so no farewell before then bars it.
- One write on a fast clock leaves the stamp in the future (`greatest`), which turns off `leave`'s check of the row's time.
- `pass_over_rival` has Z1670's window: a twin that fences within Δ of a trusted start is adopted.
- A stale standby whose first answer comes from a liar, or a peer that missed the farewell, may lodge its tenure before it is barred, and so stop the validator.
- Not tried: the ballots' new rule (Z1011), rosters from the folder (Z1053), `follow_key`, and the lower counts among `3f + 3` with a liar.

### The fixes of gateways

- `Queue::next_in_crowd` returns `None` if `lead <= 0` and `by_rest` is empty, though senders that lost their turn still wait. Only a new or requeued sender would end that. Eleven crowds did not show it. Fall back to `order.first()`.
- One honest validator ahead on funds was judged by reading only. The voters of the credit hold its lock, and soon finish it. A client that hangs up sooner frees the slot, but so it could in the older build.
- An account that is frozen after over `f` disks are full, which then hold no lock of it, may stop its recipient's reads. Not run.
- An old sibling reports a quorum by its links, and a cut-off new gateway never reclaims. Senders may then stay at a partly cut old home for good. Not shown.
- A validator that is heard and answers no lookup, as one that recovers, costs 60 s for each expired slot. Tools that look up slots one by one were not tried.
- A browser's `EventSource` gives up for good on the new 503 of a feed with no cursor. Not run.

### The fixes of stores, commands and indexers

- With two of four validators full and payments stopped, `roster status` says "4 of 4 validators are ready", and exits with 0. I did not try to open a roster then.
- `genesis verify` says "Verified" of a folder whose `rosters.json` is junk, with only a warning. By reading, it checks for unspendable money only with `--balances`.
- A damaged `rosters.json` now counts as none. On a network of epoch 0, an offline client then takes thawing for off. Not tried.
- By reading, `parse_json` now replaces invalid UTF-8 where it used to refuse it.
- In `lantern balances`, two stray quotes can swallow a row that has a damaged address. 619b9194 refused that file.
- Not tested: the explorer, ClickHouse, the refusal of root, a failing `init`, power cuts, and full disks on anything but tmpfs.

### The fixes of wallets

- `PaidApart` also stops a row whose look-alike has another reference (seen). Its advice does not say which rows are unpaid.
- Only the command calls `check_paid_apart`. Lists in Rust and Python do not.
- If an invoice closes during retries, `CallOff::Ask` says "was not sent" of a payment that was.
- The browser keeps a replaced wallet's phrase under the old secret, since only an unlock reseals it.
- Read and not run: TypeScript, the browser, holders, Z1444, F7, Z1431, and networks that cannot thaw.

### The fixes of the merchant service

- `Table::create` counts `pg_class` after its lock. Under a default of repeatable read the snapshot may be older, so one of two first starts could fail.
- A rolling upgrade: an older leader ignores the marks for fillers and closed periods, and signs unvetted payouts.
- One statement from an instance with a fast clock closes a future period for good.
- Dust has no receipt, so after `--accept-loss`, `exceeds_ledger` may never clear, and every payment is delivered again every 10 s.
- `fetch_receipts` stops at its first failure, and its list is not in the log.
- After "Keep the money", the checkout page still tells the payer to ask for a refund.
- Not tried: `/ready` on a full or hung disk, frozen recipients, deadlocks with fillers.

### The second fixes of anchors and rejoining

- With no anchor, two twins that recover together both logged `voting` for about half a second, before one yielded (`probe.py samems`). Tenures have no nonce, so two fences in one millisecond might hide them from each other for good. I did not hit that.
- Leave and enrol on 619b9194, and upgrade before the first start: the row is empty, and the key refuses its table (`probe.py goback joined control`, twice). anchors.md admits the rule.
- With an anchor, `--accept-loss` and `trust` beside a standby that still runs on a second primary may repeat Z1715. Not run.
- 1e3cee61 (`ByPlace`) was only read, and I saw no hole. I ran no liar, and no random faults under load.
- `tc netem` is not in this kernel, so slow links were not tried.
