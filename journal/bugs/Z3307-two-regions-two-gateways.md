# Z3307: Devices in two regions choose different gateways

> 2027-01-10, `6b8a55a2`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester, in the code.

**How it shows.** Each device sends through a near gateway. Two that pay at once can then split the votes with no fault at all ([W27](W27-two-devices-split-the-votes.md)).

**Fix.** A signer that has seen another copy of its key calls `Client::note_copy`, and no gateway is far for that sender from then on.

| Signer | What counts | Kept in |
|---|---|---|
| The Rust wallet | A read is ahead of its outbox, or a row is beaten by anything but a call-off. For `lantern`, the mark of a restore too | A table that has no version |
| The keyring | The account had money when it was opened, or has a transfer from elsewhere | What it had |
| The treasury | The books were behind a read, or have a discovered transfer with a reference | The latter |
| TypeScript | The last slot is not its own | The store |

It lasts for good. With a window of the latest slots, a busy device would go back to its near gateway while a quiet one did not.

**Cost.** In a world of four regions, three such accounts in four pay through a far gateway, which [more than doubles a tap](../decisions/paying-with-no-read.md#one-order-of-gateways). That includes every restored wallet, and every account that has thawed.

**What is left.** The first device knows of the second only once that has paid, so the second's first payment can still split the votes. This does nothing for [K4](K4-a-restore-signs-a-rival.md) or [F32](F32-cancel-and-a-late-payment-split.md), where a gateway or a third party sends the rival.

**Test.** `crates/client/tests/sdk/one_order.rs`, `senders_that_know_of_a_copy_meet_at_one_gateway_from_any_region`, and one each in TypeScript's `pulses.test.ts` and `turns.test.ts`. The treasury's two calls have none.
