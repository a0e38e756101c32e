# L3: Attackers take two thirds of a validator, and the backlog grows without bound

> 2027-01-02, `848d9f4`. **Fixed.**

## How it showed

Five of the worst validators among 16, and 2,000 hostile senders a second, beside half of the load that the rest could carry. Outside testing saw 11,900 and 16,500 of 20,000 settled each second, and payments wait over 25 s.
The same had broken P5 [at third size](../incidents/thirty-three-attackers.md).

## The cause

Five things added up. Attackers' limits were parts of a core, not of what the validator had. The queue that lets work in was charged only for verifying. The backlog stayed at the gateway, so a validator thought itself nearly calm.
Finishing was charged to nobody. And collectors' batches were shed while hand-overs were not, so finishing did work and made no certificates.

## The fix

One change for each. They belong together: outside testing found that the first two alone starve finishing.

1. Listed gateways get 12/17 of each fair queue, and not 4/9 (`fair.rs`).
2. The first queue is charged for receiving, the rules and lookups too. The least penalty for an invalid message doubled, to stay above those charges.
3. From a wait of 40 ms, any `f` peers get at most a sixteenth of what gateways got, and never more than before (`debts.rs`).
4. While gateways' messages wait, an address with an overdue lock and over 64 open gets no vote (`replica/leftovers.rs`).
5. Only strangers' batches are shed.

## What it cost

A validator that catches up while it votes through a backlog gets 2/17 of its queue for that, and not 2/9. In a backlog, an unlisted gateway that has one lock stuck for 700 ms can have only one batch in flight.
Neither was measured. An attacker with many addresses gets 64 locks for each.

## Tests

Unit tests in `fair.rs`, `debts.rs` and `verify/tests.rs`, and `traps/abandoning.rs`. Those of the third, fourth and fifth changes were seen to fail without them. Of the second, `tiny_messages_are_charged_for_being_received` covers the charge for receiving, and failed without it.
`the_first_queue_is_charged_for_the_rules_and_for_lookups`, in `drive/tests.rs`, covers the other two. It was seen to fail without either.

The scenarios ran on eight cores of a 32-core machine whose load average was 40 to 95, so the figures are rough. These are all the runs. The second of each is on the code that landed.

| Scenario | Settled a second | Payments, p99 and slowest | Slowest finishing | Slowest read | Limits |
|---|---|---|---|---|---|
| `worst-and-direct` | 20,150 of 20,000 | 0.32 and 0.89 s | 6.9 s | 1.6 s | Kept |
| | 20,040 | 1.31 and 2.2 s | 26.5 s | 2.1 s | **Missed** its p99 of 1 s |
| `worst-and-direct-seven` | 27,860 of 28,000 | 1.28 and 2.2 s | 3.9 s | 2.9 s | **Missed** its p99 of 1 s |
| | 28,050 | 0.38 and 0.66 s | 2.1 s | 1.0 s | Kept |
| The same, without the fix | 16,390 | 30.7 s and never | 34 s | 20 s | Broke P5 |

With the fix the backlog never grew, and the checker found nothing. We have not shown that the two misses were owed to the other load, so both scenarios must still be run on a quiet machine.
The finishing time of 26.5 s is near the 30 s that P6 is held to.

## The independent attack

**One sender could block an unlisted gateway.** It equivocated once, with a long run. In a backlog the gateway then got no vote for 10 s, and each further frozen account bought 10 s more.
Frozen accounts are now counted apart, and once each, so that takes over 64 of them in every 10 s. `one_sender_that_equivocates…` in `traps/abandoning.rs` failed without that. The scenarios were not run again with this change.

`no_class_starves` fails with the old shares put back. What the new shares cost a laggard was not measured.

A second attack only read the counting of frozen accounts, and found no way to halt anything. The locks behind a contest count again once it thaws. But one count may now go over every run of 64 frozen accounts, which
is 1,024 runs without a stake, and 262,144 with the largest. That was not measured. The limit also binds only strangers: [a liar's link is outside it](L2-spoiled-turns.md#with-real-processes).
