# Z2102: After a partition, reads and lookups miss certified transfers whose votes were not split

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester. Four honest validators were cut into halves for 4 s. Meanwhile senders got three votes each, and delivered nothing. Quorum reads then left out up to 9 of 22 openings, and lookups got 404.
So it went with payments whose voters had all refused a rival.

## The cause

Reads wait only for such a lock's [first try](Z1016-after-an-outage-reads-miss-a.md), and any collector's certificate counted towards that. As a partition ends, other accounts' can come before a quorum has voted on this one.

## The fix

The first try also lasts until a collector's certificate shows a quorum's votes on a batch with that account in it.

That alone failed `a_raced_restore_thaws_among_many_validators`: collectors batch nothing that they refuse, and among 100 its holder seldom has a turn. So a blocked payment needs no such votes, and the holder of an opening that is passed over collects them itself.

That does not hold while over 1,024 accounts are in their first try, or beyond 30 s in which others are finished. Without the first bound, a flood of freezes would hold reads up for as long as it took to try them all.
Without the second, a validator that refuses collectors' batches would never answer a read of that account.

Beyond those bounds a lookup got 404. [It now gets 503](../decisions/undecided-lookups.md), and a read is flagged `undecided`, as before. So the bounds say only "not known".

## What it cost

Such a read waits until its lock has had votes, as it does for any other lock. Each holder of an opening that is passed over may issue a batch for it. That was not measured under attack.

## Tests

In `sim/tests/traps/lanes/outages.rs`, `other_accounts_certificates_do_not_use_up_a_first_try` passes. So does `among_over_a_thousand_first_tries_no_receipt_is_denied`, which was expected to fail.
