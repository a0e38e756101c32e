# Key handover

> 2027-01-08, `26156376`. **Holds.** [The design](../../docs/design.md#key-handover) has the rules. Nobody but its builder has attacked it.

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
| Rules | `safety/src/handover.rs`, `validator-rules/src/roster/newcomers.rs`, `gateway-rules/src/committees.rs` |
| Sockets and keys | `node/src/seating.rs`, `node/src/succession.rs`, `gateway/src/http/committee.rs` |
| Clients | `client/src/client/rosters.rs`, `indexer/src/rosters.rs`, and `network.ts` in the TypeScript SDK |

**Whatever is kept by seat must be dropped when the seat changes keys.** That happens in the functions called `reseat`. Tenures and the keys of short receipts both needed care.

## What each test shows

| Test | Result |
|---|---|
| The model, `handovers` in `crates/model/tests/rosters.rs` | No double spend and no stale read: 494,125 states with one lost disk, 7.8 million with two, 4.5 million with two seats at once, and 49.9 million with two in turn. Each of nine flaws gives a counterexample. |
| `traps`, `handovers::` | Withheld payments, closed committees, silent liars, a kill, wipe or reboot at each step, and a validator that sleeps through 260 keys. |
| Ten planted bugs | Each fails its trap. They were switched on in one build, and not yet by `scripts/test-planted-bugs`. |
| `sweep` with `ROSTERS=1 HANDOVERS=1 LANES=1` | Seeds 0 to 499 make 1,257 handovers, with no violation. Nor have seeds 1000 to 1199, with `ANCHORS=1 REBOOTS=1 LISTED=1` too, which make 76. |
| `a_key_is_rotated…` in `crates/cli/tests/documents.rs` | Real processes follow the guide, and then replace a dark seat, while a client pays, reads and follows a feed. |
| The binary of `8cf3c353`, by hand, on a network that it founded | After a handover its wallet is told to upgrade, and its verifier refuses a new receipt. Its shop keeps a paid invoice open past the deadline, and marks it paid once upgraded. |
| `lantern-lab bench --validators 16 --wan --faulty 5:dark --wallets 2000 --rate 200 --reads 5 --seconds 50 --replace 5@10 --kill-validators 5@40` | All five vote, and all 10,000 payments are confirmed. The worst 10 s have a p99 of 402 ms, against 447 ms with no replacement. One run each, of a development build on 8 cores. |

The random runs keep within the fault model in three ways, each of which first showed as a stalled seed. No key changes while a liar's newcomer has yet to vote. With anchors, a liar's seat changes
only if no honest disk is lost. A lock that only a replaced key held need not be finished. [The security page](../../docs/security.md#rosters) has those limits.

## What is left

- An independent attack, a run with 100 validators, and a replacement under full load. A newcomer copies the ledger with a stranger's share.
- Short receipts count only the founders' keys. They need a committee's number, and saved keys for each committee.
- The old binary has no test in the suite, and the old TypeScript SDK was not run.
- The explorer refuses a pasted receipt until it has met that committee. The checker in `check/` knows only the founders.
- No test aims at the race that `seating.rs` guards, at a predecessor that poisons a cursor, or at tenures across a handover. Gateways and stopped indexers keep their cursors by seat.
- A gateway does not penalise a validator for a wrong committee, nor for a bad signature once keys have changed.
- Seals are valid only in committee 0.
- A peer that still takes a newcomer for a stranger refuses its question about tenures, and may then be excused as an older build.
