# Hunting in `7632d766`, and breaking the fixes

> 2027-01-10, `7632d766`. **A record.**

Every tester was a model that had written none of the code, so the ranks are model-labelled. They used release builds as separate processes, on one machine that other work kept overloaded. So no run says anything of small delays.

## Three testers

| Part | Found | Of rank 1 | Did not run |
|---|---|---|---|
| The core | Z7600 to Z7604, all from earlier fixes to pauses | 1 | Thaws, twins, vaults, floods, and over seven validators |
| Clients and connectors | Z7620 to Z7625 | 1 | ClickHouse, holders, the browser wallet, and a hanging HSM |
| The operator's tools | Z7640 to Z7648, all but one after founding again | 6 | S3, ClickHouse, systemd, and disks that give errors |

The first also checked thirteen records against the promises. They hold 371,946 receipts, 66,106 whole reads, 45,180 quiet reads and 1,126 faults, some beside a liar. None shows lost money or a wrong answer. Its finds came from scripts of their own.

| Verdict | Promises |
|---|---|
| **Broken by the finds** | B3, B5, B7, B11, R1, R2, N2, N3, N4, N6, N7, D29, D32, D102, D105, D115, D133 |
| Held in the records, but for those triggers | B1 to B7, B9 to B12, B15, R1, R2, P1 to P10, D1, D5, D6, D8, D14 to D17, D20, D23 to D26, D28, D37, D39, D90, D103, D136 for quiet reads, D143, D180 for honest keys, N9, N24 for lookups, N47. B13 and B14 for absences of about a minute. R4 and R5 for receipts |
| Held in the side runs | D16, D22, N23, and N21 for recoveries |
| Not covered | B8, B13's size, B16 to B18, R3, R6. All bounds on small delays. Thaws, short receipts, twins, vaults, archives, floods, retired keys that sign, over seven validators, wallets, shops and indexers. The signatures on reads of lanes. Every id not named here |

## Six who tried to break the fixes

| What they attacked | Found |
|---|---|
| The signers' one decision, and cancels | Z7750 to Z7753 |
| Rosters, recoveries, checkpoints, and the limit on a payee | Z7760 to Z7762 |
| The shop, and founding again | Z7770 to Z7776 |
| The rule for pauses | Z7790 to Z7792 |
| The disk budget | Z7810 to Z7812 |
| Holders and archives | Z7820 to Z7824 |

Many of those came with the fixes. Two were limits on an attacker that fell on honest users, [Z7762](../bugs/Z7762-a-crowded-payee-shuts-out-a-gateway.md) and [Z7810](../bugs/Z7810-a-laggard-stops-at-its-share.md), and both had passed the simulator's tests. Each took a tester who asked what the limit does to a network that nobody attacks, or to a bystander.
**Nobody has attacked the fixes of these finds,** nor those of Z1581 and Z7560.

## Leads that are not shown

- A keyring's carried deposit that a founding undid can be streamed, and `release` can be given a slot of the old network.
- A shop's leader that alone cannot reach the screen or the webhook keeps the lead.
- The order of an ended statement's lines changed across an upgrade and a restore. Two testers each saw that once.
- `lantern finish` counts a marker as a payment.
- Rust's `sweep` may end on an error after a thief's long loop.
- `roster fetch` writes its file without taking the folder's turn.
- `strangers_get_a_bounded_share_of_verifying…` failed once on the overloaded machine, for no known cause.

## `every-fault`

Each run was of the unchanged scenario, with a release build that had no LTO.

| Build | The machine's load | Result |
|---|---|---|
| Near `3f5fd31c` | About 200 | **Failed,** with a payment of 60 s. Every recovery ended |
| Near `297cecf7` | About 110 | Every promise held. **It missed its limit:** the slowest payment took 16.8 s, against 16 |
