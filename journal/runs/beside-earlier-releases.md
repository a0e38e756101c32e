# 0.3.0 beside earlier releases

> 2027-01-10, `30fcf2d9`. **A record.**

Two builds took turns, three times, on an idle machine of 32 cores without IFMA. Each ran with its own lab and new seeds. No run had a violation. [The manual](../../docs/performance.md#on-one-machine) has the commands, and the pairs with 0.2.0.

## Beside the first version

These ran on a machine of their own, with ten validators, three of them dark.

| | `fb2a8e5` | `de08809d` |
|---|---|---|
| At 50,000 a second: p99, ms | 184, 178, 172 | 117, 104, 109 |
| A validator's µs for a transfer | 40.5, 39.0, 39.0 | 29.7, 27.9, 28.2 |
| At 100,000: settled a second | 77,500, 84,500, 78,900 | 98,600, 97,000, 99,000 |
| p99, ms | 6,160, 3,998, 8,913 | 287, 389, 356 |

## What the pairs with 0.2.0 say

- **Among ten, it is slower in every pair.** The median went from 100 to 109 ms to 141 to 146, at the same cost. `de08809d` already had 137 to 143. We suspect the pacing of batches, and did not bisect.
- **Across the emulated world, p99 is the same, and the cost is higher:** by 15% at a validator, and 31% at the gateways. It sent 9% more packets. More frequent batches are the likely cause.
- **In `solo`, p99 fell to a quarter.** The labs differ too, so that may be the load's doing.
- **The round's main gain needs IFMA,** which this machine lacks. No idle machine with it ran both builds.
