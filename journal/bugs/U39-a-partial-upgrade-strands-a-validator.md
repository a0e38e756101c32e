# U39: a partial upgrade from `8cf3c353` can strand a validator

> 2027-01-09, `619b9194`. Rank 2. **Open.**

## How it showed

A model listed it, from the documents of `619b9194`. Once a roster has a bond, nobody can recover on the old build. Old and new validators do not hear each other's requests for a checkpoint, so a full one stays full.

## The cause

The old build knows neither message.

## The fix

None was tried. Finishing the upgrade ends both.

## What it cost

Nothing.

## Tests

None. The tests have no older build.
