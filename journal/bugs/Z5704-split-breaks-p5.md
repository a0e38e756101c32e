# Z5704: The scenario `split` breaks P5

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model that measured the limits of 0.3.0.

These unchanged scenarios ran once each, on 32 idle cores with IFMA.

| Scenario | Result |
|---|---|
| `split` | **4,610 payments broke P5.** The slowest took 34.6 s, against a limit of 20. With 0.2.0 it took 21.9, and P5 held. The load is near capacity, so shedding is the suspect |
| `freeze` | It drained at 0.67 of capacity, against 0.9. Every promise held (J19) |
| `absence` | Passed. A validator missed 90 million transfers, and caught up in 59 s. A wiped one took 42 s. p99 was 53 ms |

A drain is [no longer taken for an overload](../decisions/dips.md), unless its backlog doubles. `a_slow_drain_after_an_outage_is_no_overload`, in `gateway-rules/tests/gateway/shedding.rs`, shows that. The scenario [then passed](../runs/full-size-0.4.0.md#on-one-machine), in one run. Its slowest payment took 19.5 s, so the margin is thin.
