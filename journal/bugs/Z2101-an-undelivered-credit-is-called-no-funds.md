# Z2101: Just after validators lose each other, money whose receipt is undelivered is called `insufficient_funds`

> 2027-01-09, `aade21d3`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester. The links between validators had just been cut. A payer got a quorum's votes, and crashed. The payee spent that money through a gateway that reached everyone.
After 3 s it got `insufficient_funds`. To send it again worked 1 to 3 s later.

## The cause

Nobody accepted the transfer, so the gateway takes nobody to be behind, and offers no relay. The one for stranded locks comes after about 4 s, and `refused_hold_ms` is 3 s.

## The fix

The timer now gives only `pending`. Before it says that money is lacking, a gateway makes a quorum read of the account, which waits for every lock that pays it, and then tries once more. [The decision](../decisions/validators-know-what-they-hold.md#refusals) has the cost.

## Tests

`money_that_may_have_a_receipt_is_not_called_lacking`, in `gateway-rules/tests/gateway/refusals.rs`.
