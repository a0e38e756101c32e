# Z44: Tests lost their ports while a server was down

> 2027-01-02, `f5de1a1`. **Fixed.**

## How it showed
`a_shop_that_was_down_while_validators_pruned_…` failed once with "Address already in use".

## The cause
It asked the kernel for a port, let it go, and started a server there later, several times. Meanwhile any connection could be given that port. Two other tests did the same. And the command's harness kept its networks' ports apart only within one process.

## The fix
Those tests reserve a port outside the ephemeral range, and hold it. The harness holds its networks' ports too.

## What it cost
Nothing. No limit, timing or assertion changed.

## Tests
The failure was not reproduced. `a_reserved_port_is_free_to_its_server_and_to_no_other_reservation` tests the holding.

## The independent attack
A search for the same pattern found it in the demo's tests, whose `freePort` let go of an ephemeral port. It now chooses above that range. No failure was seen there.
Its test is `crates/demo/tests/ports.test.js`, which fails with the old `freePort`.
