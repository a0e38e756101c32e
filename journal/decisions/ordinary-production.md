# Reloading, switchovers and dead addresses

> 2027-01-08, `d6b11fbc`. **Holds.**

Running `8cf3c353` beside real PostgreSQL, nginx and a renewal hook stopped payments in several ordinary ways. These are the choices behind the fixes. The rejected options were reasoned about, and not built.

| Problem | Chosen | Rejected |
|---|---|---|
| A name's first address drops packets, and took the whole timeout | Open TCP to all at once, and shake hands on the first. If that fails, race the rest | A stagger is one more constant. Racing whole handshakes would show a validator one key twice |
| sqlx takes one host | One crate asks every address of every host whether it takes writes | Trying them in order, as libpq does, waits out each dead host |
| Two hosts are both primaries | Take neither. The others get 1 s to say so | Taking the first would let two instances choose differently. Waiting for all would let a dead host stop everything |
| The merchant's settings are borrowed across waits everywhere | `Latest` keeps old values, and leads to the newest | Reopening the service cuts every connection, and can fail after the old one has gone |
| `Retry-After` looks like a wrong clock, whose delays are undone every 5 s | The event's error says that it was asked to wait | A new column, for one bit |
| The indexer's unit believed any proxy on loopback | Our nginx settings call from `127.0.0.80`, and only that is believed | A warning in the guide leaves the default unsafe |

The check for two primaries is no fence. A process that is connected to the old one does not search.

**Deposit links.** Making `payments_by_invoice` partial had moved the query to `payments_by_reference`. That still holds every deposit of the customer who asks. `unmatched_payments` holds none.
