# M12: A leader whose send log fails keeps the lead

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A leader that could not write or read its log went on with its heartbeat, and the healthy instance sent nothing.

## The cause
The heartbeat probed only the gateway.

## The fix
Each write first finishes whatever the log last refused, and a heartbeat is a write. So a disk that fails or hangs stops the heartbeat. An instance that cannot read its log does not start.

## What it cost
A lone instance whose log fails records nothing until its disk works.

## Tests
In `crates/merchant/tests/service/treasury.rs`: `a_leader_whose_send_log_fails…` and `an_instance_that_cannot_read_its_send_log…`. No test hangs a disk.
