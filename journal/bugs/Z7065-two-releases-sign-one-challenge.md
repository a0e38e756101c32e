# Z7065: A challenge that two releases signed is not proved

> 2027-01-10, `2ef4f2c3`. Rank 3. **Fixed.**

**Found by** a model, as a tester of that day's fixes.

**How it showed.** A challenge had a line end. One account signed it with 0.3.0, and another with 0.4.0. `reserves verify` said that control was NOT proved.

**The cause.** Since [Z5613's fix](Z5613-an-unseen-character-spoils-a-challenge.md) there are two spellings, and the command tried each for a whole batch. The SDK's `first_forged` tried only the new one.

**The fix.** A `Challenge` holds both, and `first_forged` names only an account that signed neither. So the command and the SDK have one rule.

**What it cost.** A batch that mixes the spellings is verified one signature at a time. An auditor on 0.3.0 still refuses a new signature if it gives the untidy words: one signature cannot cover both, and to sign the very bytes would bring Z5613 back. So `sign` prints the words to give, and the changelog has the step.

**Its test** is the one with this id in [`reserves.rs`](../../crates/client/tests/sdk/reserves.rs).
