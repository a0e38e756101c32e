# Z72: One liar can stop the payments of a gateway whose links take over five seconds

> 2027-01-02, `41281c3`. **Open.**

## How it showed

[The list of promises](../../docs/promise-list.md) marks it as W4: the design needs batches to arrive within W, and P5 has no such condition. An independent reviewer found that it was not among the known issues, and wrote the test.

## The cause

Any validator may ask its peers for a [fence](../../docs/design.md#recovery) that is Δ + W old, which is 5 s by default, and as often as it likes. They then refuse every older batch. So a batch that takes
longer than that to arrive gets no vote, though without the liar it would. Nothing is lost, and no answer is wrong.

## The fix

None was tried. A peer cannot tell that request from a real recovery's, which is unsafe without the fence. Limiting how often one validator may ask would leave gaps for slow batches, but would also slow a recovery that is interrupted.
A network with such slow links can choose a larger W in its genesis, at the price of longer recoveries.

## What it cost

Nothing.

## Tests

`nor_does_it_stop_one_that_took_six_seconds_to_arrive`, in `crates/sim/tests/traps/standstills.rs`, is expected to fail. It shows one refusal. That a liar can keep this up is by reading.

## The independent attack

There is no fix to attack.
