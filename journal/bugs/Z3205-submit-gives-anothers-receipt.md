# Z3205: `Client.submit` resolves with another transfer's receipt

> 2027-01-10, `806db036`. Rank 2. **Fixed.**

**Found by** a model, which played an exchange's engineer.

**How it showed.** A script sent a transfer whose slot was spent, got a receipt, and reported "paid" for a shop that got nothing.

**Cause.** In TypeScript, `submit` returned the slot's receipt, which is what the wallet needs. Only a comment said so. Rust's `pay` already failed with `Beaten`, and Python has no such call.

**Fix.** `submit` fails with `beaten`. `decide` returns the slot's receipt.

**Test.** The one marked Z3205 in `sdk/typescript/test/client.test.ts`.
