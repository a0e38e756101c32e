# Z2101: Just after validators lose each other, money whose receipt is undelivered is called `insufficient_funds`

> 2027-01-09, `aade21d3`. Rank 3. **Open.**

## How it showed

A model found it, as a tester. The links between validators had just been cut. A payer got a quorum's votes, and crashed. The payee spent that money through a gateway that reached everyone.
After 3 s it got `insufficient_funds`. To send it again worked 1 to 3 s later.

## The cause

Nobody accepted the transfer, so the gateway takes nobody to be behind, and offers no relay. The one for stranded locks comes after about 4 s, and `refused_hold_ms` is 3 s.

## Why it is open

No fix was built. By reading, an earlier offer would seldom be enough, since a validator uses a relay only once its peer's link has been silent for 2 s. To hold the answer while validators have locks would delay every true refusal on a busy network.

## Tests

[Its script](../../check/open-bugs/validators/z2101_an_undelivered_credit_is_called_no_funds.py) shows it.
