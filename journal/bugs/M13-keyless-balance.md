# M13: A service with no key overstates its balance

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
After a refund by hand, the statement said 12.50 and a quorum 2.50.

## The cause
Without a key, nothing looked at what the account had sent.

## The fix
It reads the account each second, and learns those transfers as `discovered` payouts. It does not halt for them.

## What it cost
One read a second. If the receipts are gone, it is `learning` until they are written off.

## Tests
In `crates/merchant/tests/service/treasury.rs`: `a_service_without_the_key_records_what_is_sent_by_hand`.
