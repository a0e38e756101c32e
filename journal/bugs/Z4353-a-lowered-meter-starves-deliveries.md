# Z4353: Once the meter is lowered, one client can starve others' deliveries

> 2027-01-10, `bea2f6a2`. **Open.**

## How it shows

All listed gateways share one meter at a validator, and whoever asks first after it refills is served. A gateway shares its links fairly among clients, but knows nothing of that meter. A refused receipt can be sent again, so a flood needs only as many new ones as the meter lets in.

In the simulator one gateway delivered 500 new receipts a second to a validator, and another tried a merchant's four times, as it does within one call. At the default of 256 a second it got in. At the runbook's 4 it did not. By arithmetic each try then has a chance of about 1%.

It matters only for a receipt that validators cannot finish by themselves, since one of its signers withholds. But that is when the meter is lowered. Finishing, feeds and recovery are not held up.

## What might mend it

A share of the meter for each gateway, and for each client at a gateway. Neither was built.

## Tests

`so_it_does_once_operators_have_lowered_the_meter` in [`traps/siege.rs`](../../crates/sim/tests/traps/siege.rs) is expected to fail. It plays the gateways by hand, at one validator.
