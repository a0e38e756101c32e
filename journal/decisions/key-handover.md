# Key handover

> 2027-01-08, `eed1c377`. **Left out.** It is built, and kept in that commit. No release has it. [New keys](keys.md) took its place.

## What stopped it

It was to be merged only once its acceptance tests passed, and an independent attack found nothing. [The attack](../incidents/attacking-key-handover.md) found eleven faults, two of which gave a second vote.
Their fixes have not been attacked, one seed still stops payments, and short receipts would end after enough keys changed. [Twelve things](#before-merging) remain.
Five of the faults had one cause: a new key takes its seat's id, where the plan gave it its own. Reconsider that first.

`git diff 8da9daa6 eed1c377` is the whole change, with its documents. The rest of this page, and every file and test that it names, is of that commit.

## The problem

A stolen key, or a seat whose operator had left, stayed among the `f` for good.

## What was chosen

Seats `0..n` stay the index everywhere, and a committee is named beside them. The argument is at the top of `crates/safety/src/handover.rs`.

| First plan | Built | Why |
|---|---|---|
| A record that closes a committee | Logging the next one's opening closes it | One fact cannot be half lost. |
| A protocol for newcomers | A recovery, which may count the previous committee once | Recovery already brings every lock that can matter. |
| New formats | The committee's id stands where the network's did, and its number is in the header's seal | Committee 0 keeps its bytes. |
| A bond is invalid with a leaver's backing | A leaver backs only a draft that has a bond | A liar could otherwise bind one validator to a draft that could never open, and so stop all rosters. |

| To read | Where |
|---|---|
| Rules | `safety/src/handover.rs`, `safety/src/inheritance.rs`, `validator-rules/src/roster/newcomers.rs`, `gateway-rules/src/committees.rs` |
| Sockets and keys | `node/src/seating.rs`, `node/src/succession.rs`, `gateway/src/http/committee.rs` |
| Clients | `client/src/client/rosters.rs`, `indexer/src/rosters.rs`, and `network.ts` in the TypeScript SDK |

**Whatever is kept by seat must be dropped when the seat changes keys.** That happens in the functions called `reseat`. Tenures and the keys of short receipts both needed care.

## What each test shows

| Test | Result |
|---|---|
| The model, `handovers` in `crates/model/tests/rosters.rs` | No double spend and no stale read: 494,125 states with one lost disk, 7.8 million with two, 4.5 million with two seats at once, and 49.9 million with two in turn. Each of nine flaws gives a counterexample. |
| `traps`, `handovers::` | Withheld payments, closed committees, silent liars, a kill, wipe or reboot at each step, and a validator that sleeps through 260 keys. |
| `traps`, `predecessors::` | Relayed answers, tenures, roll calls and cursors across a handover. |
| 24 planted bugs | Each fails its test. They were planted one at a time, though not by `scripts/test-planted-bugs`. |
| `sweep` with `ROSTERS=1 HANDOVERS=1 LANES=1` | Seeds 0 to 299 make 755 handovers, with no violation. Nor have seeds 1000 to 1299, with `ANCHORS=1 REBOOTS=1 LISTED=1` too, which make 218. Seeds 2000 to 2299, with `ANCHORS=1 TAKEOVERS=1`, make 367, and **seed 2236 stalls**: see item 12 below. |
| `a_key_is_rotated…` in `crates/cli/tests/documents.rs` | Real processes follow the guide, and then replace a dark seat, while a client pays, reads and follows a feed. |
| The binary of `8cf3c353`, by hand, on a network that it founded | After a handover its wallet is told to upgrade, and its verifier refuses a new receipt. Its shop keeps a paid invoice open past the deadline, and marks it paid once upgraded. |
| `lantern-lab bench --validators 16 --wan --faulty 5:dark --wallets 2000 --rate 200 --reads 5 --seconds 50 --replace 5@10 --kill-validators 5@40` | All five vote, and all 10,000 payments are confirmed. The worst 10 s have a p99 of 402 ms, against 447 ms with no replacement. One run each, of a development build on 8 cores. |

The random runs keep within the fault model in two ways. No key changes while a liar's newcomer has yet to vote. A lock that only a replaced key held need not be finished.
The security page has those limits. The last two rows are from before the attack's fixes.

## Before merging

1. **A second attack**, on `inheritance.rs`, relayed messages and the gateway's feed. The condition is an attack that finds nothing.
2. **Model `inheritance.rs`.** Its four rules are only argued and simulated.
3. **Short receipts** count only the founders' keys, so none can be made once `f + 1` have changed. They need a committee's number, and saved keys for each committee, in Rust, TypeScript and `check/`. No share may be given in a closed committee.
4. **Old clients** (acceptance test 10). Put the binary of `8cf3c353` in the suite, and run its TypeScript SDK, which has never been done.
5. **Load** (test 6). Replace `f` of 100 under full load, with and without anchors. Time the roll call at the opening, a newcomer's copy of the ledger on a stranger's share, and a former newcomer's reboot, at which it is sent every live lock.
6. **Real anchors.** No handover has run against PostgreSQL. The random scenarios never replace an anchored founder, or strike a newcomer's anchor.
7. **Planted bugs** (test 5). Run `scripts/test-planted-bugs --all`, and then `scripts/test`, which has never run on this work.
8. **A stopped indexer** keeps its cursors by seat, as does an archive's backfill. Show that this hides nothing, or key them as in Z639.
9. **Accepting a loss** on a newcomer turns its handover into a doubt, which `lantern trust` then ends with no report. Refuse that, or state it.
10. **A predecessor that reboots**, or restarts with an anchor, never reports again. Beside `f` silent liars that stops payments until one speaks. So does a second change of keys before the first one's newcomers vote. Decide whether these limits may stand, and have `approve` warn of the second.
11. **The checker in `check/`** knows only the founders, and the explorer refuses a pasted receipt until it has met that committee.
12. **Seed 2236 must pass.** A newcomer restarts with its anchor before the opening, and so must recover. It still says that it is ready, replaces a working key, and waits for a liar for good, as do payments. Either such a newcomer must not be backed, or an anchored restart must keep its right to count its predecessors.

These need not wait:

- A gateway does not penalise a validator for a wrong committee, nor for a bad signature once keys have changed.
- Seals are valid only in committee 0. No network has them.
