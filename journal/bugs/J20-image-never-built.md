# J20: The container image has never been built

> 2027-01-02, `41281c3`. **Open.**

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

CI runs `crates/cli/tests/container.rs`, which needs no engine, and passes. It compares the user, paths, tag and ports in the container's files with the scripts that make the package. It also runs the founding script twice, starts
each service's command as a plain process on a free port, and makes the guide's payment. `scripts/check-package`, which needs root, does that with the package installed, as the image's user.

Neither tries `docker build`, the volumes and their owners, the services' names as hosts, or published ports. **No test is expected to fail,** since nothing is known to be wrong with the image. One that failed for lack of an engine would show only that lack.
