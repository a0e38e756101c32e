# U34: Strangers hold a validator's answers in the kernel

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it from the documents of `619b9194`. A stranger asks a validator for long answers, and reads none. The kernel kept megabytes for each of 256 such callers, outside every budget: 3.9 MB in our test, and 16 MB with the settings that we ship.

## The cause

Only a stranger's receive buffer was limited.

## The fix

The kernel now takes only about 64 KB that it cannot send at once, as for a listed gateway.

**What is left.** A stranger that first reads quickly, and then stops acknowledging, can still hold a whole congestion window. A fixed send buffer would end that, but would also cap a far indexer's rate. And a short request still draws a long answer.

## What it cost

A stranger's answers are written in smaller pieces. That was not measured.

## Tests

`the_kernel_keeps_little_for_a_stranger_that_does_not_read` in `net/tests/link.rs`. `the_kernel_keeps_little_for_a_stranger_that_stops_acknowledging` is expected to fail. It reads the buffer's limit, and does not fill it.
