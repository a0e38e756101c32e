# Where the time goes

> 2027-01-10. **A record.**

## The question

Since 0.2.0 the payment feed, siblings, overload and recovery have all been rebuilt, and none of that has run at full size.
How far is a payment from the least time that these machines could need? Is the rest common to all validators, or the tail of a few? And what gives first as the load rises?

Every quorum waits for the slowest of 67 machines, and 32 cores carry 100 validators at only 500 transfers a second. So the smallest cluster that answers has a machine for each honest validator, 24 for gateways, and 24 for the load.
