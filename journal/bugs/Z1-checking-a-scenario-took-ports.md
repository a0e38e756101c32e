# Z1: Merely checking a scenario needed hundreds of free ports in a row

> 2027-01-02, `41ee03e`. **Fixed.**

## How it showed

`every_scenario_in_the_repository_is_sound` failed once on a busy machine, with "found no 212 free ports in a row".

## The cause

To check a scenario's faults, the lab laid its whole network out on free ports, even with `--steps`, which starts nothing.

## The fix

That check reserves no port.

## What it cost

Nothing.

## Tests

With every hundredth port held, in a network namespace of its own, that test failed before the fix and passed after it. CI does not hold ports like that, since other tests need them.

## The independent attack

A reviewing model ran that test again with every hundredth port held, and it passed. So did the tests that start a scenario, on free ports. Nothing was found.
