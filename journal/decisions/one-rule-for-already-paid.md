# One rule for "has this been paid?"

> 2027-01-09, `619b9194`. **Holds.**

**The problem.** Five places decided it: the lookup by key, the review, the command's path for links, the check before a queued row is sent, and `cancel`. Offline signing did not ask. Testers found where they disagreed: F1, F3, F5, F19, F25 and F26.

**The choice.** `Asked::likeness`, in `crates/wallet-rules/src/paid.rs`, compares one payment with one earlier transfer. It answers same, reused, alike or other. Each path brings it candidates under the outbox's lock, and its cases are in `docs/wallet-cases.json`.

An order is its contents, and an id is its name. The old code gave a link's key to a transfer, and a row has one key, so a transfer could be an order's or an id's but never both. That was F5 and F19. Contents do not say that they were a link's, so the outbox also lists the orders whose links it has met (Z1071).

| Option | Why not |
|---|---|
| Several keys for a row | An order's key only repeats the transfer's contents. |
| Every payment with a reference is an order, as in TypeScript | A deposit's reference is paid month after month, under new ids. |
| Keys from a row's contents, or stamps of a folded id | A copy on `619b9194` would not know them, and would pay again. No stamp has changed. |
| An index on contents | Stamps are random, so each run of a long payout would rewrite thousands of its pages. A review scans the outbox anyway. |

These were weighed by reading, and none was built or measured.
