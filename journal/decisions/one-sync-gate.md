# Persist before sending, in one place

> 2027-01-01, `7472f8a`. **Holds.** The gate is now the type `Pending`, in [the safety core](safety-core.md).

## The problem
P2 says that a signature is on disk before it is sent. Votes are the obvious case. Marks, readouts, reports, positions and
checkpoint signatures all need it too, and each relies on different records.

## Options
1. **A type for each**: only a finished sync makes a `DurableVote`, and so on. Six such types, each of which must name the
   right record.
2. **One gate**: whatever a handler says waits for *everything* appended before it.

We took the second. It can make a message wait for a record that it does not need, but the log is synced in groups, so
that is the same sync. The driver cannot get it wrong, since it never sees a message early. The few messages that skip the
gate say so where they are sent: feed pages, which list only what is durable, requests for a peer's data, and rejections.

## An empty log means recovery
The first sketch had the driver pass a flag: "this store was missing, so recover". A crash between creating the new store
and writing that down would have made the next start look ordinary, with no votes remembered. Now the default is the safe
one. Only a `Founded` record, which `lantern init` writes, lets a validator start without recovering.

The check for an old disk had a similar hole. It compares a peer's signed position with where the log ended at start. But a
joining validator appends what it fetches, so a second crash would move that point past the evidence. The point is now
written down, and kept until the validator has joined. It signs no position until then.
