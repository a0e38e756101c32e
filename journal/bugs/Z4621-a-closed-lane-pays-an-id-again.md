# Z4621: After a false glance, a closed lane pays an id again

> 2027-01-10, `5e0e1951`. Rank 2. **Fixed.**

**Found by** a model, [as a tester](../runs/attacking-the-new-rules.md). [The design](../decisions/paying-with-no-read.md#what-a-false-glance-can-do) admitted it, but D136 promises no wrong answer.

## How it shows

The phone alone has signed its last 16 slots. Other copies of the key then sign rivals that few validators lock, and the laptop leaves that lane with their money in it.
The laptop is asked for an id, warns that the lane could pay it, and pays on its user's word, which is true. The phone is later asked for the same id. Its gateway says that the old slot is free, so it signs there, and the lane pays.

A read would have shown the new lane. TypeScript had the same rule.

## The fix

A read for every payment that has an id or an order. An order that was not prepared [loses the glance's gain](../decisions/paying-with-no-read.md#what-it-gained). The laptop cannot fence the slot, and validators cannot tell a new transfer in a closed lane from a held one.

## Tests

`after_a_false_glance_a_closed_lane_does_not_pay_an_id_again`, in [`ahead.rs`](../../crates/client/tests/sdk/ahead.rs), failed before that. `alone.test.ts` has TypeScript's rule. Its mock forgets the rivals' locks, which stands for a quorum without their holders.
