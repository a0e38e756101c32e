# U34: Strangers hold a validator's answers in the kernel

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model listed it from the documents of `619b9194`. A stranger asks a validator for long answers, and reads none. The kernel kept megabytes for each of 256 such callers, outside every budget: 3.9 MB in our test, and 16 MB with the settings that we ship.

## The cause

Only a stranger's receive buffer was limited.

## The fix

The kernel now takes only about 64 KB that it cannot send at once, as for a listed gateway.

That left a stranger that first reads quickly, and then stops acknowledging, with a whole congestion window. A fixed send buffer would have capped a far indexer's rate.
So [a write to a stranger now ends](../../crates/net/src/unacknowledged.rs) only once the kernel keeps under 256 KiB for it. Until then its answer is charged to a budget, and can be evicted as any stalled one is. A socket that is closed with more than that is reset, which frees it at once.

## What it cost

A stranger's answers are written in smaller pieces. After a long one, the next waits for up to a round trip, and a stream of short ones carries 256 KiB in a round trip. Neither was measured on a long link. Each write takes one more system call.

Beside the lab's flood of `reads`, at 300 payments a second with one of four dark, every payment was confirmed. In six runs each, p99 was 30, 35, 44, 45, 91 and 98 ms with the change, and 31, 32, 40, 49, 51 and 53 without.
Those were debug builds on a machine with a load of about 100. The two slow runs were not traced, and nobody in them stopped acknowledging.

## Tests

`the_kernel_keeps_little_for_a_stranger_that_does_not_read` and `…that_stops_acknowledging`, in `net/tests/link.rs`. Without the fix, the second leaves 3.9 MB there.
