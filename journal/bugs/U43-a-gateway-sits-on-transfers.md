# U43: A gateway that seems well and sits on transfers costs each payment 5 s

> 2027-01-09, `619b9194`. Rank 3. **Open.**

## How it showed

A model listed it from the documents of `619b9194`. A sender's first gateway answers its pulse, and never forwards a transfer. Each payment then takes 5 s. Two such gateways cost 15 s, and three 35 s, or two thirds of the timeout.

## The cause

A sender cannot tell that gateway from an honest one whose validators are slow. It waits, since in a backlog every copy adds work.

## The fix

None was built. To send the second copy within a second would do so for every sender in each slow spell.
A wallet could remember who lost, and ask it last. That would spare all but its first payment. But two devices with one key would then begin at different gateways, where their rivals can split the votes and hold money.

## What it cost

Nothing.

## Tests

`a_first_gateway_that_sits_on_a_transfer_costs_under_a_second` in `client/src/client/retry/tests.rs` is expected to fail.
