# R2: With 100 validators and no attack, a gateway's threads took it past 2 GB

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

In a run at third size a gateway had 296 threads and 2,278 MiB.

## The cause

Names were looked up on threads that checks of signatures then kept alive, up to 512. Each seems to keep megabytes in the allocator. That was inferred, and not profiled.

## The fix

Checks and long answers have their own threads, at most 21 (`gateway/src/engine/workers.rs`). Threads that look up names do nothing else, and a slow name server delays no check.

## What it cost

Nothing measured. The run at third size has not been repeated.

## Tests

`long_answers_are_checked_on_a_few_threads`, in `cli/tests/gateway/exhaustion.rs`, saw 30 new threads without the limit, and allows three.

## The independent attack

It held. With 100 validators, of which 33 sent the longest replies for three minutes, a gateway [had 9 threads and at most 466 MiB](../runs/attacking-a-gateway.md). The other 67 were down, and all had addresses and not names, so that is not the run that first showed it.
