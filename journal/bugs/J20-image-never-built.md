# J20: The container image has never been built

> 2027-01-02, `c8c5713`. **Open.**

## How it showed

The changelog listed a container image as part of 0.1.0. [The page on releases](../../docs/releases.md#what-has-been-tried) says that nobody has built or run it.

## The cause

No machine that this project has used has a Docker engine.

## The fix

None, for the same reason. The changelog now says that the image is untried, which is true and mends nothing. To close this, run `scripts/package` beside a Docker engine, and then
[the commands for a local network](../../docs/releases.md#a-local-network-in-containers).

## What it cost

Nothing.

## Tests

None can show it without an engine, and it is not known that the image would fail. `scripts/check-package` installs the same package, and runs each command of the compose file as the image's user.
