# Z7081: An offline wallet signs a draft of 0.3.0 that it says it refused

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fix of Z5212 and Z7024, which together had brought it. No release has it.

**How it showed.** After a plain draft was paid, a draft by 0.3.0 for the same payee and amount was refused as "still pending". Yet it had its slot, so no other draft could be signed.

**The cause.** An offline folder's rows stay pending for ever, so Z5212's trigger fired for ever. The witness had noted the row before the trigger refused it.

**The fix.** The trigger passes over what was signed offline, and the witness is told last. That costs nothing.

**The test** is `an_offline_wallet_signs_a_draft_with_no_nonce_after_its_like`, in `client/tests/sdk/old_folders.rs`.
