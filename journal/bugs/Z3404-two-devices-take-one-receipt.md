# Z3404: Two devices are both told "Paid", for one transfer

> 2027-01-10, `806db036`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of the browser wallet.

**How it showed.** Two devices with one key each sent 3.00 to one address, up to 0.9 s apart. Both said Paid, and 3.00 was sent. The Rust wallet and `lantern pay` with no id did the same. Python always has an id.

**Cause.** Both chose the same slot, so they signed the same 96 bytes, and a receipt names nothing else.

**Fix.** A payment with no id and no reference gets a *nonce* as its reference: `lp/nonce`, and eight random bytes. One device is then paid, and the other is `beaten`. Wallets and the merchant service treat a nonce as no reference.

| Option | Why not |
|---|---|
| Compare the receipt's date with the time of signing | It needs true clocks, and misses two that sign before either sends. |
| Have the gateway say who was first | It may lie, and there may be two gateways. |
| Pay the loser's again, unasked | One person may have meant one payment. Not paying is the safe error. |

**Cost.** A program that compares such a transfer's reference with zeros must use `referenceOf` or `names_nothing`. The two payments are now rivals, and can split the votes as any two can.

Our first version missed two such comparisons. `lantern pay` no longer saw that the same payment was still pending, which an older test caught, and the browser wallet showed a beaten device the other's transfer.

**What is left.** A payment whose reference its caller fixes, and which is meant to be new: a deposit link, `again: true`, or a Rust key that is not stamped. The same goes for one that is signed offline. The first three have no byte left to vary, so a mend needs a new signed format.

**Tests.** `sdk/typescript/test/twins.test.ts`, whose last is expected to fail. `two_copies_do_not_take_one_receipt_for_two_payments`, in `client/tests/sdk/copies.rs`.
