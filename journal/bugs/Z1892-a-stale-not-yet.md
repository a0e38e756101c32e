# Z1892: After a stall, a gateway says `missing_predecessor` of a transfer whose predecessor is paid

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

A model saw it once, as a tester, at the end of a stall. The gateway's sibling confirmed the transfer 0.1 s later.

## The cause

A transfer that is told "not yet" is tried again for 3 s, so that validators can catch up. The stall counted towards that, so the first refusal after it was the last, however old its votes were.

## The fix

Those 3 s begin with the first such refusal since an outage, and again with one whose round took longer than that.

## What it cost

A true refusal comes up to 3 s later after a stall. If every round takes over 3 s, the answer is `pending`.

## Tests

`a_stall_does_not_use_up_the_wait_for_a_predecessor` in `gateway-rules/tests/gateway/paying.rs`.
