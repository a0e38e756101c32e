# Idle accounts first

> 2027-01-08, `ff1a9e80`. **Partly holds.** Occasional payers are spared. New and busy accounts are not.

## The problem

A gateway shared its window by address, and addresses are cheap ([Z71](../bugs/Z71-a-flood-from-many-addresses.md)). Under `--abuse sybils`, a wallet that paid once waited 5 s. A token's weight bought places, but no earlier turn.

## Options

- **Classes of balance, from a table that a validator streams.** That would make a rich payer dearer to delay. It needs a new message, and a validator that the gateway believes. Not built.
- **Serve unseen senders first.** Fresh keys are free, so they would starve everyone else. Not built.
- **Serve only by account.** One address with many accounts would take the whole window. Not built.
- **In a crowd, half by address and half by account.** Chosen. The gateway already knows which accounts exist, for its compact batches. [The guide](../../docs/gateway.md#crowds) has the rule.

Each client with no place used to go even into a full window, with its whole run. So a few hundred addresses with runs of 16 moved the queue to the validators, where nobody can pass. That now counts as a crowd too.

## Measurements

    lantern-lab bench --validators 4 --wallets 400000 --rate 500 --seconds 20 --sdk-wallets 50 --cores 1 --abuse sybils

These ran on eight cores of a busy machine. 16,000 accounts kept up to 256,000 transfers waiting, and had 49,000 to 63,000 confirmed a second. The SDK's wallets each pay once, and have no token. No run had a violation.

| p99 in ms, of each run | The SDK's wallets | The lab's streams |
|---|---|---|
| Before | 5,440; 5,177; 4,719 | 22,544; 22,807; 21,758 |
| The least recently served first | 4,588 | 5,046 |
| And the shortest run first, among equals | 492; 533; 471 | 5,112; 6,160; 4,719 |

The first guess was that the flood's first pass would be brief. But its accounts had never been served either, and gathered 16 transfers each while they waited. That pass took six seconds, and only then did the SDK's waits fall under 470 ms.

The streams' median fell from about 13,000 ms to 270. Their p99 misses a second: a tenth of their payments are from busy senders, and some are from new accounts. Those wait for a whole round of the flood.

With no backlog, at `--rate 20000 --seconds 8`, in alternate runs:

| | Before | After |
|---|---|---|
| p50 in ms | 13.4 to 14.5 | 13.2 to 14.6 |
| p99 in ms | 24; 24; 25; 28; 95; 27 | 36; 27; 37; 46; 29; 24 |
| A gateway's µs for each payment | 37.7 to 42.2, median 38.7 | 37.6 to 42.8, median 39.5 |

The p99 was worse in four pairs of six. In the two such runs that were looked into, validators' verifying had stalled too, and that code is the same. So it is probably noise, but these runs do not rule out a few milliseconds.

## What is left

[The page on security](../../docs/security.md#crowding-out-other-callers) has the attacker's prices, which are worked out and not measured. In a crowd, an account that the gateway does not know can wait twice as long as before.

The tests first let the window shrink to what validators carry. With a warm-up of 2 s, two of them had waits of up to 1.5 s. In one, batches took that long. In the other, the likely cause is that accounts served before the queue is long are not remembered.
