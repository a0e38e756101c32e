# KN9: With a fourteenth of a core for each validator, a network never recovered

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

It was seen once, and has not been traced.

**It did not repeat.** `power-cuts` ran ten validators, two gateways and their loads on three cores, and then on two, which other work shared, at a load of about 170. Payments fell far behind, and a reboot took 13 s or more. But both times the network came to rest, and nine ledgers were compared. See [Z200](Z200-power-cuts-in-quick-succession.md).

Two things that could have caused it are gone: a recovery that [waited out several graces](../decisions/sharing-the-graces.md), and a lab that [could not judge a stall](Z7690-the-lab-runs-out-of-files.md). No test shows it.
