# Reads and finishing under attack

> 2027-01-08, `fc0d964a`. **Holds.**

## The problem
At full size, beside 33 attackers and 6,000 hostile senders a second, reads took 8.5 s at p99, and abandoned transfers 16 s.
Those senders leave 4,000 transfers a second to finish and 2,000 to find contested, and honest ones 1,500 more. The cap was 5,120, less a part for the queue: 3,700 at a queue of 80 ms.
All waited in one line, so the backlog grew for as long as the run lasted. [J3](../bugs/J3-abandoning-delays-reads.md) and [J9](../bugs/J9-a-slow-read-released-with-quick-ones.md) were open beside that.

## Finishing
- **Turns.** Recent locks are kept by who brought them. Overdue ones take turns by that caller, and within a caller's by recipient. A batch is sorted by sender, so a holder sends its first 16 apart, and then 128. Otherwise a full collector would take the lowest addresses.
- **The cap is a peer's credit.** Peers let a collector ask for 2,048 transfers at once. Periods of 100 ms make that 20,000 a second. The cap now halves at a queue of 350 ms, and falls by its square beyond.
- **A rota, in place of draws.** A draw can give one validator several turns in a row, and peers then hold its requests until it has repaid them. Each now has one turn in a lap. A dark one's turn is left empty, which saves a third of the copies.
- **A third collector,** if neither of the two has certified what it was last handed. Our worst liars never collect, so they now cost a second try only once each. A liar that does one turn in two can still spoil its own, as it always could.
- **A window, in place of one batch at a time.** It grows by what a quorum had time to spare for, so it needs no timer to grow back.
- **Addresses with overdue locks share one allowance.** One limit for all strangers had failed, since it refused honest ones. This refuses only those that have left something.

Not built: to have only a few of a lock's holders hand it over first. A collector gets up to 67 copies, which at the cap is 23 MB in one turn. But a lone holder would wait a try longer.

## Each query by itself
The gateway used to guess, from validators' hints, which queries could go again without the slow ones. Liars could always spoil the guess.
Now a validator signs a barrier for the queries that are ready, and answers each query that a quorum's barriers cover. Each witness of a proof already had a root of its own, so readers verify it unchanged.
The gateway's hints, culprits, sorted reads and lots are gone. [The model](../../crates/model/src/parts.rs) has a counterexample for each of three weaker counts.

An account's reads also share one list of locks, in which each lock has the pass that first found it. That replaced a list for each pass, and the second scheme that shared those beyond 20 MB.

**The cost.** A gateway of `8cf3c353` gets no hints from new validators, and a new gateway no parts from old ones. So during an upgrade a slow query holds up its whole read.
