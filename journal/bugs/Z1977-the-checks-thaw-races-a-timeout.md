# Z1977: The outside check's `thaw` raced a command's timeout

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

Models saw `scripts/test-promises` break `D6/hung` on busy cores: "two devices did not both sign for one slot".

## The cause

The check was wrong. It gave `lantern pay` 4 s, again and again until that ended as pending, and took this to mean that the gateway had the transfer.
In the failed run's record, each device needed six to nine tries, since its reads took about that long. The try that signs then does so at its last moment, and may send nothing. That is rightly pending too.

## The fix

The check repeats the command until the gateway has the transfer. The first try still has 4 s, and each later one twice as long. The minute for all of them, and every judgement, are unchanged.

## What it cost

Nothing.

## Tests

`check/thaws_test.go`. `scripts/test-promises` then passed once. We did not force the race on real processes.
