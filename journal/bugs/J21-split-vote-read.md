# J21: A read does not count an equivocator's withheld certificate when the votes are split

> 2027-01-02, `c5ff2a6`. **A limit.**

## How it showed

Two of four validators and a liar certify a payment, which its sender keeps. The third honest validator has locked a rival. A read is flagged as undecided, and does not count the payment.

## The cause

Let A and B say that they hold T, let C say that it holds T′, and let D be silent. In one run D lies, and A, B and D certified T. In another, A lies, D is slow, and A, C and D certified T′.
The three answers are the same, and the read must end without D. It must count T in the first run, and must not in the second. Only a second round of votes for every payment, or about `5f + 1` validators, escapes that.

## The fix

None. The read says that it does not know, and lists the transfers. Where the votes are not split, it now counts the payment ([V9](V9-late-rival.md)).

## What it cost

Nothing.

## Tests

Expected to fail: `a_read_counts_a_withheld_certificate_when_the_votes_are_split`. It first checks that the read is flagged.

## The independent attack

The argument holds, by reading. In the second run A shows its vote for T, and D has voted for T′ and is slow, so the reader gets the same three answers. To wait for D would let one dark validator stop the read.

A model that [checked the proof](../runs/checking-the-proofs.md) found that it holds, wherever the votes are split.
