# Z3005: After one cut, a gateway never says why a transfer waits

> 2027-01-10, `806db036`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it showed.** A transfer with a missing predecessor was once passed to a sibling. Every later try got `pending`, and not `missing_predecessor`.

**Cause.** The gateway counted each transfer's sendings and refusals, to guess whether a validator held it, and gave a reason only if none did. No refusal for a gap could undo a pass.

**Fix.** [The count is deleted](../decisions/validators-know-what-they-hold.md). `missing_predecessor` no longer claims that nobody holds the transfer, and frees no slot.

**Test.** `a_stay_at_a_sibling_does_not_hide_a_missing_predecessor`, in `gateway-rules/tests/gateway/refusals.rs`.
