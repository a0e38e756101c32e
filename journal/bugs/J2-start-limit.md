# J2: Ten starts in ten minutes leave a node down for good

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

By reading. After ten kills, systemd would not start a validator, a gateway or an indexer again.

## The cause

Their units had a limit on starts.

## The fix

They have none, as the merchant service's had none. A validator that needs its operator still exits with 1, and is not restarted.

## What it cost

A node that crashes at every start is retried every two seconds, for ever.

## Tests

`every_unit_restarts_however_often_it_is_killed` reads the units. They were not run under systemd.

## The independent attack

With one unit's limit put back, the test fails.
