# Z84: One instance's late read makes another say that it is healthy

> 2027-01-02, `4372d4e`. **Fixed.**

## How it showed
Two instances of the merchant service shared their books. The answer to one's quorum read was held up, and a payment was lost meanwhile. When that answer came, the other's `/health` said ok: during its search, and also after it had reported the payment missing.

## The cause
Any comparison ended [the wait of a search](Z64-healthy-before-it-knows.md), and any comparison replaced the missing sum, however old its read.

## The fix
A search lasts until that instance's own comparison. A comparison cannot lower the missing sum if another was recorded while it was under way. Neither rule trusts a clock.

## What it cost
Such a comparison is not recorded. The next follows in two seconds.

## Tests
`another_instances_late_read_does_not_end_a_search` and `another_instances_late_read_does_not_call_a_missing_payment_found`, in `merchant/tests/service/missing.rs`. Both fail without the fix.

## The independent attack
Three instances shared their books, and two had their reads held up: one from before a first loss, and one from between that and a second. Both were let go after the first payment had been found.
The third never said ok, and reported just the second sum. Once that was found too it said ok within a second, while the others' reads kept stalling. Nothing was found.
By reading, an instance whose own read is held up still says ok until another's search has ended, or its last comparison is a minute old.
