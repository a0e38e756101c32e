# Z4353: Once the meter is lowered, one client can starve others' deliveries

> 2027-01-10, `bea2f6a2`. **Fixed.**

## How it shows

All listed gateways share one meter at a validator, and whoever asks first after it refills is served. A gateway shares its links fairly among clients, but knows nothing of that meter. A refused receipt can be sent again, so a flood needs only as many new ones as the meter lets in.

In the simulator one gateway delivered 500 new receipts a second to a validator, and another tried a merchant's four times, as it does within one call. At the default of 256 a second it got in. At the runbook's 4 it did not. By arithmetic each try then has a chance of about 1%.

It matters only for a receipt that validators cannot finish by themselves, since one of its signers withholds. But that is when the meter is lowered. Finishing, feeds and recovery are not held up.

## The fix

**Each listed gateway has a meter.** Those that are in debt have equal parts of the rate, so the sum stays what the operator set, and one that has been quiet is served at once.

**A gateway gives refused clients equal tries.** While over `f` validators have refused deliveries of two clients or more, each of those tries only its oldest. So a flood asks no more often than a merchant does, and the meter refills between. A client that is refused alone is not slowed.

## What it cost

A client with many refused receipts delivers them one at a time, while another is refused too. Each gateway has a burst of its own, so `g` of them can bring about `1 + ln g` bursts at once.
Strangers still share one meter, and a flood from many addresses gets a share for each ([Z71](Z71-a-flood-from-many-addresses.md)). The two halves were tested apart, and not on real processes.

## Tests

`so_it_does_once_operators_have_lowered_the_meter`, in [`siege.rs`](../../crates/sim/tests/traps/siege.rs), was expected to fail. Without the gateway's half, `while_validators_refuse_deliveries_a_flood_has_no_more_tries_than_one_receipt` counts 800 tries, where it allows 12.
