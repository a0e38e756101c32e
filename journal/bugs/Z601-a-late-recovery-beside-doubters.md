# Z601: A recovery that begins late leaves doubters waiting

> 2027-01-08, `e9f4cdf5`. **Fixed.**

## How it showed

In seed 1061, with anchors and takeovers. Of four validators, 1 and 3 doubt their disks because their rows were emptied, and 2's takeover was undone. No payment ended. No safety check failed.

## The cause

It was the simulator's. Its operators decided once, at 33,600 ms, whether to vouch. Validator 2 was then restarting, and looked sound. At 33,923 its peers' objections began its recovery.
Each doubter then had two peers that could report, and needs three. That is [the stated wait](../../docs/operating.md#after-a-reboot), with or without [tenures](../decisions/tenures.md), and its remedy is `lantern trust`.

## The fix

The operators look again whenever another recovery begins in the calm. They vouch by the same rule as before, and the stage gets no more time. No rule of a validator changed.

## Tests

`a_recovery_that_begins_late_leaves_no_doubter_waiting`, in `seeds.rs`.
