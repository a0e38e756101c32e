# Z491: A stamp hid the date of its id

> 2027-01-08, `ce679565`. **Fixed.**

The fix of [Z360](Z360-an-id-paid-in-two-lanes.md) took a payment's date from its reference first. A stamp is a hash, so one in 64 has the form of a version 7 UUID, with a senseless date.
Beside a hold, that dated id was refused as `unsure`. By arithmetic, so were four in five payouts of 100 stamped rows. A stamp now gives no date.

Dates [have since been removed](../decisions/ids-across-lanes.md), and its test with them.
