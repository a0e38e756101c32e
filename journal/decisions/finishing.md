# Who finishes a stuck transfer

> 2027-01-01, `7472f8a`. **Partly holds.** Two validators still finish stuck transfers in rotation, and are now called collectors. [Their period is 100
> ms](reads-under-attack.md), and [reads now go first](../incidents/what-senders-leave-behind.md).

## The problem
With 1% of senders crashing, 1,500 transfers a second are left with locks at about 40 validators. As few as one of those
may be honest. They must settle within 3 s, in a few large batches: each batch costs *every* validator about 0.5 ms to
check its certificate, however small it is.

## Options
Compared by arithmetic, at 100 validators. Only the last was built.

| Scheme | Batches a second | Time for a lone honest holder |
|---|---|---|
| Every holder issues its own, once a second, in staggered phases | up to 100, of 15 transfers | 1 s |
| Holders take turns of 100 ms | 10 | 10 s. Even with 40 holders a turn clears only 27% |
| Turns, then every holder after 1.8 s | the 3% left over bring back about 45 | 2.4 s |
| Holders hand their locks to whoever is on duty | 4 for each validator on duty | one try, if that one is honest |

With one validator on duty a try fails one time in three, so the 99th percentile needs five tries, about 3.3 s. With two
it fails one time in nine, and needs three. So two are on duty for each turn of 250 ms. They are drawn by a hash of the
turn, since liars could choose consecutive ids, and holders pass over those that they have not heard from.

The cost is that a validator on duty checks each stuck transfer's signature up to 40 times. That is 0.4 of a core for two
validators at a time, and under 0.01 on average. It was not worth the code to avoid.

## Backing off
Under overload every lock looks stuck. Patience is twice the recent time from vote to certificate, between 0.7 and 5 s.
Tries double their wait after the third. A holder hands over at most 1,024 transfers a turn.

## Finding locks for a read
A read must find every open lock that pays an account. An index by recipient would cost every transfer two tree
operations, for the sake of the few that are read. Young locks are instead found by one pass over the batches that are
still open, shared by all reads that arrived in the same tick. Only overdue locks, about 1%, enter an index.

The starting design asks whether each lock is dormant, by a walk. Done for each lock of a hot account that is quadratic.
A reader only ever needs the account's *first* lock: if that is live it will settle or prove contested, and if it is not,
all the others are dormant too.
