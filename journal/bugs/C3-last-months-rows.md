# C3: `--paid-before` reports rows as paid that never were

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
February's payout had January's references and amounts, and stopped half way. After a restore, `--paid-before` took January's receipts for the other half, and exited with 0.

## The cause
Any transfer that looked like a row was taken for it.

## The fix
A payout is signed in order, so its own transfers match its first rows one for one, in rising slots, with none left over. `take_as_paid` refuses any other match. The operator then names the payout's own transfers, as `--paid-before=FIRST-LAST`. A range in which nothing matches is not taken for the word that nothing was paid.

A first try, which only asked for rising slots, refused the rows A, B, A, and still took January's transfer for A, A. The TypeScript SDK has no payouts.

## What it cost
An operator may have to look up two sequences. If the only matches are last month's, and the operator says that they are this month's, the wallet still believes it.

## Tests
`last_months_transfers_are_not_taken_for_the_rest_of_this_months` and `a_payout_with_a_repeated_row_can_be_resumed`, in `cli/tests/restoring.rs`. Outside testing's two cases failed before the fix, and passed after it.

## The independent attack
By reading, no match was found that misreports a row when the operator's word is true. If only last month's transfers match, the history is the same as if they were this month's, so only that word can decide,
and the wallet asks for it. A payout that stops a second time resumes with the same sequences: `a_payout_that_stops_again_resumes_with_the_same_sequences`.
