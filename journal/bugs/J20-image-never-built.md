# J20: The container image has never been built

> 2027-01-02, `41281c3`. **Open.**

## How it showed

The changelog listed a container image as part of 0.1.0. [The page on releases](../../docs/releases.md#what-has-been-tried) says that nobody has built or run it.

## The cause

No machine that this project has used has a Docker engine.

## The fix

None, for the same reason. The changelog now says that the image is untried, which is true and mends nothing. To close this, run `scripts/package` beside a Docker engine, and then
[the commands for a local network](../../docs/releases.md#a-local-network-in-containers).

## Trying `buildah`

On 2027-01-08 we installed Debian's `buildah` 1.28.2, made the package with `scripts/package --no-image`, and ran `buildah bud --tag lantern-pay` on its folder.
It stopped at the first of nine steps, `FROM debian:bookworm`, with status 125: the machine reaches no image registry ("no such host").
We did not get a base another way. So no later step ran, and we do not know whether that machine would allow one to. The bug stays open.

## What it cost

Nothing.

## Tests

CI runs `crates/cli/tests/container.rs`, which needs no engine, and passes. It compares the user, paths, tag and ports in the container's files with the scripts that make the package. It also runs the founding script twice, starts
each service's command as a plain process on a free port, and makes the guide's payment. `scripts/check-package`, which needs root, does that with the package installed, as the image's user.

Neither tries `docker build`, the volumes and their owners, the services' names as hosts, or published ports.

`some_suite_builds_the_image`, in the same file, is expected to fail. It shows just what is open: every suite that makes the package passes `--no-image`. It reads the scripts, and says nothing of the image. No test without an engine can.

## The independent attack

By reading only, against `8379158`: the witness's folder, its owner and its volume, the settings that the founding writes, the indexer's options, the tags, and stopping by a signal. Nothing was found.
The witnesses' volume is on disk and outlives a reboot, which is safe, since a witness is believed only within the boot that wrote it.
