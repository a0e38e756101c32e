# J20: The container image has never been built

> 2027-01-09, `41281c3`. **Withdrawn.**

## How it showed

The changelog listed a container image as part of 0.1.0. Nobody had built or run it.

## The cause

No machine that this project has used has a Docker engine.

## The fix

None was possible, so the image is no longer offered. Its files, their tests and its half of promise D80 are deleted. `d4ce3c25` still has them, for whoever has an engine.

## Trying `buildah`

On 2027-01-08 we installed Debian's `buildah` 1.28.2, made the package with `scripts/package --no-image`, and ran `buildah bud --tag lantern-pay` on its folder.
It stopped at the first of nine steps, `FROM debian:bookworm`, with status 125: the machine reaches no image registry ("no such host").
We did not get a base another way. So no later step ran, and we do not know whether that machine would allow one to.

## What it cost

Users who want a container must write their own.

## The independent attack

By reading only, against `8379158`: the witness's folder, its owner and its volume, the settings that the founding writes, the indexer's options, the tags, and stopping by a signal. Nothing was found.
The witnesses' volume is on disk and outlives a reboot, which is safe, since a witness is believed only within the boot that wrote it.
