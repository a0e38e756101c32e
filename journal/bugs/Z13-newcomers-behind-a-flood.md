# Z13: One stranger kept newcomers out of a validator that was short of processor time

> 2027-01-02, `04fb235`. **Fixed.**

## How it showed

`a_stranger_that_dials_and_hangs_up…`, in `validator/sockets.rs`, failed three times on a loaded machine with "a newcomer was kept out". On one core it failed four times of four: the newcomer's handshakes timed out until the attack ended.
Known keys were not affected, since they have other threads.

## The cause

The test was right. Strangers share one thread, and two things let one address hold it.

- A connection was read for as long as its bytes kept coming, up to the runtime's own limit. With 64 of them sending, each step of a handshake waited for a long round.
- A busy thread starts new tasks slowly, and in order. The flood's dead sockets had lost their places, but over two thousand of them could still stand in that line, ahead of the newcomer.

## The fix

A stranger's connection gives way after each 32 KiB of messages ([`serve.rs`](../../crates/node/src/serve.rs)). Only four sockets from one address may stand in the line ([`listen.rs`](../../crates/node/src/listen.rs)).
The rest wait in their places, where a flood evicts itself.

## What it cost

A lookup for each stranger that dials. A flood from many addresses can still fill the line ([Z71](Z71-a-flood-from-many-addresses.md)).

## Tests

That test is unchanged. Run it under `taskset -c 0` to see it fail without the fix. With the fix, on one core, the newcomer was served within 0.7 s, even with three copies of the test on that core.
With only the limit on the line, one copy passed and two failed.

## The independent attack

500 honest strangers dialled at once from one address, and all were connected in 0.2 s. It took no longer while 64 others from that address sent without pause. That was on loopback. A stranger's rate of transfers was not measured.
