# Z5203: Two ids are called paid for one transfer

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients. A reviewer found it too, as Z6002.

**How it showed.** A laptop's `--id january --reference R` timed out. A phone paid `--id february`, with the same payee, amount and reference. The laptop repeated, and was told that it had paid. So were a payout and a keyring.

**Cause.** Both signed the same bytes for one slot. [Z3404](Z3404-two-devices-take-one-receipt.md) called that right, since a reference names an order. But one folder takes two such ids for two payments.

**Fix.** A payment whose bytes do not tell its id is signed only just after a marker that is made from that id. So is each run of a list that has such a row. `Asked::marker` is the one rule, which the wallet and `Rules::turn` both ask.

| Option | Why not |
|---|---|
| A random marker, as for a deposit | Two copies that are asked for one id would be rivals, where they had signed the same bytes. That holds money |
| The id's stamp as the marker's reference | Every release takes that for the id's own transfer, with another payee, and refuses the id as reused |
| Sign the marker and the payment together | If the marker loses, a signed payment is left that may never be sent, and an outbox drops no row |
| A marker before each row of a list | It doubles a payroll. It would not close [Z7140](Z7140-two-lists-meet-in-one-slot.md) either, but only narrow it to one row |

`Wallet::sign` and a draft still pay no marker, since they send nothing.

**Cost.** One more round trip, and one more row in the history. A keyring also reads once more. In an outage such a payment fails as `unanswered`, with nothing signed, where it was left pending.

**Test.** `client/tests/sdk/markers.rs`, and `two_keyrings_take_no_one_transfer…` in `keyrings.rs`.

**TypeScript** has no ids, so it never had this. A payment there is an order, which its bytes tell, or has a nonce, or follows a random marker. `twins.test.ts` races two devices on each.

**A second reader,** a model, [found no edited copy of the tester's script](../runs/second-readings-of-0.4.0.md#changed-tests), and the original no longer runs to its end.
