# Z1642: A snapshot revived a revoked approval

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. On a quiet network, a machine booted from a snapshot that held an approval which had since been revoked. The roster opened.

## The cause

Z1440's fix dropped an approval only if the disk was found to be old. A revocation adds nothing to the log, so nothing found that.

## The fix

A start with no witness drops it too.

## What it cost

Operators approve again after a reboot. `roster status` lists them as awaited.

## Tests

`an_approval_outlasts_a_restart_and_not_a_restore` in `crates/cli/tests/validator/commands.rs`.
