# J19: A backlog sometimes drains more slowly than its scenario allows

> 2027-01-02, `c8c5713`. **Open.**

## How it showed

These are the project's own figures, of older code. None was measured again.

| Run | Its limit | What was seen |
|---|---|---|
| [`freeze`](../../docs/performance-one-machine.md#after-an-outage), in its five forms | A drain at 90% of capacity | 86% and 89%, in two runs of 24 |
| `partition` | The same | 63 to 122%, and under 90% in ten runs of 15 |
| [The surge](../../docs/performance-one-machine.md#a-surge) | Goodput near its best second's | 80% in one run of three |
| [Links that lose 1% of packets](../../docs/performance.md#on-an-ordinary-network) | The target, a p99 of 1 s | 1.9 s |

## The cause

Not traced. As far as those runs show, it is only speed: none reports a wrong answer, and the slowest payment took 19.4 s, where P5 is checked at 30 s. The first second of a drain is often slow, and the
capacity that it is compared with is measured only to about a quarter.

## The fix

None was tried, since the time went to wrong answers. The limits stay as they are.

## What it cost

Nothing.

## Tests

`scenarios/freeze.toml` and `scenarios/partition.toml` show it, at times, on ten idle cores. CI has no test that is expected to fail: one that misses a rate only now and then would make CI itself fail at random.
Nor can the simulator show it. It has no TCP to lose packets on, and charges no processor time for votes, so it has no capacity to fall short of.
