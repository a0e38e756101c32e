# Z1440: Restoring a store's backup brought back a revoked approval

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. An operator approved a draft, backed up the store, and revoked. Once that store was restored, the roster opened with only two of four operators behind it.

## The cause

The approval is a file in the store, and stayed in force on a disk that was known to be old.

## The fix

A start that recovers deletes it, and says so. So does a validator whose peer shows that its disk is old. A restore that nobody declares and nothing detects still looks like a reboot, which keeps the approval.

## What it cost

An operator must approve again after a recovery.

## Tests

`an_approval_outlasts_a_restart_and_not_a_restore`.
