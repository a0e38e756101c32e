# U57: Three tests failed on a busy machine

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

CI found it, on `ad77b8da`. At a load average near 200, two of the indexer's tests on ClickHouse ran out their 90 s, and `a_payout_that_a_rival_may_yet_pay…` failed while it planted its split vote.

## The cause

**The split vote** was a race in the test. It asked four validators at once to lock two rivals. A lock is overdue after 700 ms, so a validator that was slower than that could first be asked by its peers to finish the other rival. With validator 2 paused for 2 s at that moment, the test failed at the same assertion in 3 runs of 7.

**The ClickHouse tests** starved themselves. The two start 30 indexers at once on the suite's two servers, and each indexer asks all the time. The scrub also rests nine times as long as its last query took. On two cores beside four busy loops, both failed as in CI. That was one run.

## The fix

The tests of the treasury now reach their validators through [links](../../crates/cli/tests/harness/links.rs) that they hold up while they plant. They first wait until every validator votes, and has settled the same. With the same pause, 12 runs of 12 passed.

On ClickHouse, the cases of the four largest tests now take turns, four at a time. Every case, assertion and deadline is as it was. Starved in the same way, both passed, in one run. Other work shared the machine in all of these runs.

A twin failed once later: `a_client_that_asks_about_a_frozen_account…` was refused a connection. The logs show that one validator began to vote 2.4 s after the others, and the harness had waited only for a quorum. It now waits for all.

## What it cost

Nothing in the product changed.

## Tests

The tests themselves.
