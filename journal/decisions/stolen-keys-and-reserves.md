# Leaving a stolen key, and proving reserves

> 2027-01-10, `a19d410b`. **Holds.**

## A stolen key

In a model's trial, `thaw --lost-device` said "This account can send", and the old device then paid away 400 of 493. Changing the key at one address would change how validators vote, so the step is a move.

- **A move has no id.** With one, a restored wallet would first fetch its whole history, or be unsure, while the thief pays. Repeating a move can only move more, so it needs none.
- It starts again when it is beaten, or its funds have shrunk. A thief who signs a rival for everything can freeze it all, since no reserve is left for a new lane. Moving less first would not help: the rival's amount is what is held.
- Opening a lane first was rejected. It costs a reserve and a round trip, and the thief can use the new lane too.
- The command makes the new phrase itself, and refuses a folder of the old one, because another account of a stolen phrase is the natural mistake.
- The browser stores the old key, sealed under the new one, and then the new key, before it pays. A move that is cut short goes on at the next unlock.
- A sweep polls. A feed would be quicker, but a thief's program wins that race either way, and the warning says so.

## Reserves

| Option | Verdict |
|---|---|
| Quorum reads, with the challenge as their nonce | Fresh, but no snapshot. One sum that moves between two lists counts twice. |
| **The checkpoint's chunks that hold the accounts** | Chosen. One moment, and no change to validators. It is up to a day old on a quiet network, and 1.3 MB for a lone account. |
| A Merkle path for each account | Smaller, but a chunk is named by a plain hash, so that is a new format of checkpoint. |

A proof also holds a neighbouring chunk when an account lies at an edge. Without that, an account could seem absent, or a closed lane pass for the highest, and its held money for spendable.
A challenge is hashed, and signed under `lantern/control` with the network's id. So its bytes have one length and one prefix, whatever the auditor types.

## Measured

Single runs of the command, on a local network and a busy machine. A move took under 0.1 s.

| Accounts | Sign | Prove | Verify | The proof |
|---|---|---|---|---|
| 1,000 | 0.15 s | 0.07 s | 0.03 s | 133 KB |
| 1,000,000 | 5.0 s (50 s of processor time) | 2.8 s | 1.5 s | 132 MB |

The larger proof was dated three minutes back, in the middle of a list of fees, since no checkpoint had come after that. Nobody but a validator can ask for one.
