# Z3404: Two devices are both told "Paid", for one transfer

> 2027-01-10, `806db036`. Rank 2. **Fixed.**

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

## Where the reference is fixed

A deposit link, and `again: true`, have no byte left to vary. So the wallet first pays a *marker*, which is one unit to itself with a nonce, and signs the payment only for the very next slot. One transfer is certified in a slot, and no two calls sign the same marker. So no two calls sign that payment.
A device whose marker loses has signed nothing else. A Rust key that is not stamped now gets a nonce too, unless it is a row of a list in order, whose copies must sign the same bytes.

| Option | Why not |
|---|---|
| Leave the wallet some bytes of a deposit's reference | It costs no round trip, but mends neither old links, other shops' links nor `again` |
| Skip the marker if the last slot is this folder's own | A copy of the folder has the same last slot |
| Sign both at once, and let the marker say whose the payment was | If a third transfer takes the marker's slot, nothing says |
| A random signature | Validators lock the transfer, and a receipt holds no signature |

**Cost.** A deposit takes one more round trip, and leaves one more row in the history. During an outage it fails with nothing signed, where it was left pending.

**What this does not cover.** A reference that comes with no link and no `again` names an order, so two copies that are asked for it at once rightly share one payment, whatever their ids. Rust's `sign` and `pay_all`, and a draft, pay no marker: they report on a transfer that their caller holds.

**Tests.** `sdk/typescript/test/twins.test.ts`. In `client/tests/sdk/copies.rs`, `two_copies_do_not_take_one_receipt_…`, and `wherever_a_deposit_is_paused_…`, which lets a second copy deposit at each of the first one's waits.
