# Z5219: A keyring pays an id that was just called cancelled

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** A keyring's call waited in an outage. A wallet for that account cancelled the id. The old call then paid it.

**Cause.** Once its transfer was beaten, the call signed for the next slot, whatever had won.

**Fix.** A call whose transfer lost to a call-off ends as `Beaten`. A new call pays the id, as in a wallet.

**Cost.** None.

**Test.** `a_call_whose_transfer_is_called_off_does_not_pay_it_anew`, in `client/tests/sdk/keyrings.rs`.

**TypeScript** already ended such a call. `turns.test.ts` now holds it to that.
