# Z1454: After going back, `vault = "none"` was a folder

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. A validator went back to `619b9194` as the guide said. It voted, but `VaultFailing` paged.

## The cause

The upgrade adds that setting, and the steps for going back did not remove it.

## The fix

They do now. The old build cannot be taught the word.

## What it cost

Nothing.

## Tests

None in CI, which has no old build. With that step, the tester's script shows `619b9194` voting on this build's store, with no failing vault.
