# Z870: One address's stuck runs halved a crowded gateway's rate

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it before `619b9194`, and its test was lost. In a crowd, one address sent 10,000 idle accounts' transfers, which one validator refused while another was dark. Everyone else got 4,016 receipts in 4 s, against 8,094.

## The cause

Half of a crowd's turns go to the idlest account, whatever its address. Only the other half asked how many places that address had stuck.

## The fix

An address with over 16 more stuck places than its receipts a second loses its accounts' turns by rest. They go by address.

## What it cost

An idle account that shares such an address waits in that address's line.

## Tests

`one_addresss_stuck_runs_do_not_take_half_of_a_crowded_window` in `gateway-rules/tests/gateway/crowds.rs`.
