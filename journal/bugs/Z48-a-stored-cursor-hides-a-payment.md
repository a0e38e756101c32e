# Z48: A liar's cursor that was stored hides a payment

> 2027-01-02, `835f58a`. **Fixed.**

## How it showed
A hostile gateway led a subscription, and gave a cursor that lay past a payment which it had left out. The subscriber stored it, and stopped. When it resumed, the honest gateway in its list showed nothing.

## The cause
The fix of [C15](C15-a-hostile-cursor.md) follows each gateway with a cursor of its own, but only in memory. After a restart they all began at the one that the liar gave.

## The fix
With several gateways, the cursor that both SDKs and `lantern watch` give is a list, with a place for each gateway. Each resumes from its own word, or from the oldest payment if it has given none. A gateway's cursor may not hold a comma.
A plain cursor, as from an older release, is still used for them all. The browser wallet and the merchant service compare their sums with a read, and were not affected.

## What it cost
The cursor is longer, and only its first part suits the HTTP API. A subscriber that resumes is shown again what was paid since the other gateways were last followed, which is all that is kept if it never stays for 5 s.

## Tests
`a_liars_cursor_that_was_stored_does_not_hide_a_payment`, in `cli/tests/hostile_gateways.rs`, and its twin in `hostile.test.ts`. Before the fix the second failed, and the first was still waiting when it was stopped after 30 s.

## The independent attack
A subscriber dropped the liar from its list, and kept one gateway. That one resumed from the liar's cursor, with no witness, so the payment stayed hidden, in both SDKs. A lone gateway now resumes from its own place.
`a_gateway_that_is_left_alone_is_not_given_the_cursor_of_one_that_was_dropped`, in `client/tests/sdk/client.rs`, and its twin in `hostile.test.ts`, failed before that.

By reading: the merchant service follows one gateway at a time and stores plain cursors, statements hand a list only to a subscription, and `check/` keeps its own. A subscriber that had only one gateway, and adds another, still starts both from the first one's word.
