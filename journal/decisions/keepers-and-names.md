# Keepers, and leaving life 0 with no pause

> 2027-01-10, `3c6e187c`. **Holds.** Both rules have a model and traps. [A reader](../runs/attacking-lineups.md) then found holes that the models lack. Z4305 is open.

[Lineups](lineups.md) are safe only if a life has one history. Two things broke that: [a change of anchor](../bugs/Z4060-a-life-with-two-histories.md), and the twins that an upgraded network may already have in life 0.

## A life has one keeper

The keeper is the witness, or one claim of one row at one address. It is logged when the life begins, and a start under any other takes a new life ([`keeper.rs`](../../crates/safety/src/lives/keeper.rs)).

| Option | Why it lost |
|---|---|
| One bit, "was anchored", with founders admitted above life 0 | It misses a move between two anchors, and the seats of an upgraded network |
| The row's claim alone, as the design had it | A database that is moved by copying its files has the same row in two places. The model finds that (`IgnoresAddress`) |
| A store that was stopped at the switch keeps life 0 | It cannot tell which keeper followed that life. So it jumps |

**The costs.** A new address for the same database costs a new life, about 10 s. A store that slept through the switch needs `r` voters, or every peer, or `trust --alone`.

## Leaving life 0

The design had each seat take an ordinary new life. That gives no vote until it is admitted, so beside `f` silent liars each move stopped payments for 12 s (T14).

**A voter now takes a *name*, and votes all along** (`leaving.rs`). A name is a life below all that a start can pick. The process signs under it and under life 0, until `r` voters have reported. Then it has left.
Its store is whole, so the name adds no history. If liars never report, the seat never leaves, and is as safe as it was.

| Option | Why it lost |
|---|---|
| A real life, on its own `trust` | The pause. Also, that word is false if there is a twin, which is the very case to close |
| The same with no grace | It voids the batches in flight, and still waits for reports |
| Signing under a real life before it is admitted | That life can outrank a standby's admitted one, without its locks |
| Peers keep only the first name that they see for a seat | A liar then gives each peer another, and no lineup passes all |
| Order two names by the clock | Safety would rest on clocks again |
| No move until the next restart | A whole restart keeps its life. One that did not would pause, and old copies would stay good for months |

**What is left.** Two twins that both run at the switch, and both pass their surveys, each take a name. Each then had a quorum that knew nothing of the other, so they could have spent twice at that moment under any rule. The model shows it (`Race`). Twins of `f + 1` seats that never hear of the switch also stay a quorum with the liars ([Z4305](../bugs/Z4305-twins-of-two-seats-outlast-life-0.md)). So end twins before opening version 2.

## The models

    cargo test -p lantern-model --test lives

| Model | States | Counterexamples |
|---|---|---|
| [`keepers.rs`](../../crates/model/src/keepers.rs): two machines, two addresses, four votes | 346,729 | 3 for rules that are removed, and 2 for the limits V1a and U3 |
| `names.rs`: four seats, and two processes in life 0 | 40,977 | 3, and 1 for the race |

They are separate from `lineups.rs`, and nothing checks the three together. In `keepers.rs` a start and its vote are one step. Only traps check that a founder with an anchor takes life 0 from that row alone.
