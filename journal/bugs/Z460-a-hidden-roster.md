# Z460: A device that is shown no roster repeats a payment

> 2027-01-08, `30e74f8b`. **Fixed.**

A plain read gives the next slot of the lowest lane that holds money. So a device that knew of no roster could pay there what another had paid in the new lane.

Both SDKs now begin that read's nonce with `lane`, and validators then give the highest lane's slot. They sign the nonce, and old validators and gateways need no change. The nonce keeps 96 random bits.
A named payment that is sent again now needs a read first on every network.

The tests are `a_device_that_is_shown_no_roster…` in the client, and `a_plain_read_shows_a_later_lane…` in the simulator. TypeScript has none of its own.
