# Z117: A new shop's balance counts its opening balance twice

> 2027-01-02, `65a2811`. **Fixed.**

## How it showed
A shop opened with 50.00 and was paid 3.00. The feed then showed the old payment too. Until the next quorum read, `/v1/treasury` and the statement both said 103.00.
It could not make the treasury sign what it cannot pay, since what is available comes from a quorum read and not from the books.

## The cause
Only a quorum read tells an old payment from a new one, and answers did not wait for the next.

## The fix
The books keep what the last read said was credited. If they explain more, and some of the opening balance has yet to be seen in the feed, the answer makes a read of its own (`reconcile.rs`). A statement lists only the payments that this covered.
If that read fails or takes 10 s, the statement gets `catching_up`. The treasury's view is needed in an outage, so after 2 s its balance leaves out what came since the last read, up to the opening balance.
`counted_twice` in `/v1/account` is still as of `reconciled_at`.

## What it cost
One more row is written at each read. In a shop with an opening balance, the treasury's view, the dashboard, the metrics and the statement may each make a quorum read, and wait for it.

## Tests
In `crates/merchant/tests/service/missing.rs`, `an_old_payment_is_never_counted_twice_and_a_new_one_counts_at_once` and `an_old_payment_is_not_counted_twice_while_no_quorum_answers` failed before the fix. The first also asks for a payout that only the wrong balance would cover.

## The independent attack
On both databases, the balance and the statement stayed right through a raised and lowered opening balance, a restore and an empty database, with [Z168](Z168-a-restore-forgets-what-was-counted-twice.md) mended. It found [Z170](Z170-an-old-payment-hides-a-missing-one.md). Its twin is [Z145](Z145-a-new-opening-balance-expires-an-invoice.md).
