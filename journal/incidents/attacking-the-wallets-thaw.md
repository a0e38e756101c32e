# Attacking thawing and calling off in the wallets

> 2027-01-08, `0015eb48`. **Six holes were mended at once, and one later** ([Z360](../bugs/Z360-an-id-paid-in-two-lanes.md)).

A reviewing model that had not written them read the rules, both SDKs and the commands, and tested against the fake gateways. No real processes were run.

## What broke

Each test failed before its fix. Rust's are in [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs).

| What happened | Cause | Fix |
|---|---|---|
| Rust: an id was paid twice, with nobody lying. One folder had queued it behind a contest. Another thawed, and paid it. The lighter rival won, and the first folder repeated its command. | A repeat was sent with no read, and a closed lane still pays what it can afford. | A repeat of a pending named payment first reads the lanes. That costs it a round trip, and it stays pending while no read is answered. |
| Both SDKs: a restored wallet paid a held id again, if every gateway hid the locks. | Only claims that were shown raised a doubt, though a quorum had shown the money held. | If a closed lane could pay the amount, and no known contest or opening holds it up, it must be emptied first. Otherwise the code is `unsure`. See also [`closed-lanes.test.ts`](../../sdk/typescript/test/closed-lanes.test.ts). |
| Rust: `cancel` signed a rival to another device's payment, which it had just been shown. | It asked only whether its own was shown. TypeScript asked about the slot. | It finishes whatever the slot has. |
| Rust: `cancel` said "not paid, and never will be" of an id that another copy had paid. | Any other transfer in the slot counted as a cancellation. | It reviews the id, as `pay` does. |
| Rust: `thaw --lost-device`, repeated after a timeout, burnt a second reserve. | It finished the first opening, and did not count that as its own. | Any lane above the one in which the call began will do. |
| TypeScript: the next payment sent one that had just failed at a till. | Its leave lasted for the whole timeout, though gateways can refuse it at once. | A failed call ends the leave. See [`till.test.ts`](../../sdk/typescript/test/till.test.ts). |

One more was found by reading, and its guard has no test. `lantern pay` runs a repeat again once it has asked for the passphrase. If the first run had freed the id, the second paid it anew, without asking the shop, and said that nothing new was paid.

## What held

These were argued from the code, and not tested.

- **Making a payable transfer look void.** A closed row is one that `f + 1` witnesses give alike, and what it can spare only falls.
- **Two processes around `set_gate`.** One with a stale row can lower the gate, but never below the highest lane that the folder has stored. A payment that it then signs races the opening, as another device's would.
- **A payout resumed from two copies across a thaw.** Rows in the new lane have no homes, so they go one at a time, and stamps name them. The exception was the first row above.
- **A lie that raises a hold.** Only the owner's signatures count, and a third opening needs consent. A gateway that has kept a signed transfer can have it held, but could also have had it paid.
- **A refund of money that a known transfer can claim.** None is signed while the next slot has a claim.
- **Invoices.** `lantern pay` and `check_payable` ask the shop before a new payment. The SDK's half has a test.

## What is left

- A process that is killed at a till cannot end its leave, so another may send that payment until the first one's timeout would have ended.
- `lantern pay --even-if-frozen` has no test.
