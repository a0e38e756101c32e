# The TypeScript outbox has no lock

> 2027-01-01, `6fc0794`. **Holds.**

**The problem.** Two processes or two tabs with one key must never sign two transfers for a slot, even if either is killed
at any instant. That could freeze the account for good.

**Options.** Only the last was built.

- *A lock file in Node, and Web Locks in browsers.* This was the plan. But Node 20 has no `flock`, and a lock file outlives
  `kill -9`. Breaking a stale one by its age or its pid is a race of its own: a paused process looks dead. Web Locks exist
  only on secure pages, so the wallet would not work over plain HTTP from a phone on the same network.
- *SQLite.* It needs a native module in Node 20, and does nothing for browsers.
- *Write-once names.* `link(2)` and IndexedDB's `add` both fail if the name exists. With the slot as the name, the store
  itself picks one winner. The loser finishes the winner's transfer, and takes the next slot.

The claim holds the transfer unsigned. Ed25519 is deterministic, so whoever finishes it gets the same bytes, and the loser
of a race never signs at all. The reader of a claim syncs its folder too: the writer may have died between link and sync.
That part is reasoned, and not tested: no test here cuts the power.

It costs two small files for each payment, a listing of the folder, and one transfer in flight. That suits a person's wallet,
not an exchange's.

**A test that could not fail.** We planted six bugs, one at a time. Five were caught. The sixth changed `add` to `put`, which
lets every tab win, and the test in which four tabs press Pay at once still passed. Clicks are too far apart to land between one
tab's look at the outbox and its claim. `store.test.ts` now races the stores directly, and fails on that bug.

**Two reads before the first payment.** A read's counters are separate medians. While a transfer is being certified, `next` can
include it when `debited` does not, and the wallet could sign an overdraft. So it trusts a balance only if it knew that `next`
before the read began.
