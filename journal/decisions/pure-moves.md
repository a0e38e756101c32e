# Moves that let work go on side by side

> 2027-01-08, `a194256b`. **Holds.**

A review of `8cf3c353` found four places where coming changes would collide. Each was moved with no change of bytes or behaviour.

| Move | What was done | What was not |
|---|---|---|
| Two programs shared `core` | `validator-rules` and `gateway-rules`. They shared only time, three limits, a certificate's weight and a batch's greatest age, which stay in `core`. | |
| One enum had 26 requests, and their permissions were listed by hand | Each has a `Purpose`, from which admission follows. Admitting and routing have a file of their own. | Nested enums would give each purpose its own routing. But the wire's tags are one flat list, so they need a hand-written codec, and 715 lines name a request. |
| `Network` was both the identity and the committee | Keys and the epoch come from a `Committee`. The number of seats stays with the genesis. | Verification still takes a `Network`, which holds one committee. Replacing keys must pass the committee itself. |
| The log stored the wire's batch | `record/frozen.rs` has the log's own layout of a batch and an entry. | Headers, transfers, certificates and receipts are stored as they are signed, which never changes. |

Later moves, up to `fdaa600a`, opened circles of imports. Five remained: in `protocol`, `safety`, `node` and `gateway-rules`, and between the gateway's `intake` and `message`. [Those have ended since](fewer-constants.md).
