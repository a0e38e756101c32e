# Z150: The outside check sometimes had no download to interrupt

> 2027-01-02, `ae7719e`. **Fixed.**

## How it showed

`-acts download-interrupted -faulty dark` [exited with 2](../runs/checking-every-promise-again.md) on seeds 129 and 104, and said that the laggard "is fetching no checkpoint, so none can be interrupted".

## The cause

The fault was the check's. A laggard fetches a checkpoint only if that is fewer bytes than the transfers that it lacks, which in this act takes about 11,800 of them. The act woke it after its peers' first checkpoint, whenever that came.
In those runs that held 11,934 and 10,621 transfers, of which the laggard had about a thousand. So it rightly read its peers' logs instead. On `bbf38ff` too, seed 129 began no download until a second checkpoint came.

## The fix

The act goes on paying, for up to eight more checkpoints, until one is 30,000 transfers ahead of the laggard.

## What it cost

A few seconds of that act, which CI does not play.

## Tests

Both seeds then began a download, had it interrupted, and passed, on the same build. There is no smaller test, and the seed does not fix when a checkpoint comes.

## The independent attack

Two independent models read the change to `check/attacks.go`, and [found it as strict](../replaced-tests.md#the-interrupted-download-waits-until-there-is-one). Neither played the act.
