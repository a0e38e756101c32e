# Compact batches

> 2027-01-08, `186f365c`. **Partly holds.**

## The problem
At full size, gateways' links filled at 317,000 transfers a second, while validators were 44% idle. A transfer cost about 150 bytes to each validator, and the aim was 100.
The signature and a random reference are 80 of those, so nearly all of the gain must come from the two addresses. A gateway has no ledger, and with 33 validators dark, one that cannot expand a name costs the whole batch a round trip.

## Naming accounts
Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| A rank in a certified checkpoint | Validators drop a state within a minute. They would have to agree on one to keep, and keep 13 GB of it on disk at 400 million accounts. |
| A unique prefix, and the oldest holder wins | A state has no ages, so a restart forgets them. A recipient need not be a key, so a collision costs one reserve and no grinding. |
| A prefix and a salted tag | A byte for each name, and still ambiguous once in 256 collisions. |
| Asking a near validator | It is a round trip, and the validator may lie. |
| **A prefix, and a linear checksum for each 32** | Half a byte for each name chooses among four holders. A validator lists the prefixes that have more, and those go whole. |

Nobody has to agree on a state, and chunks of different states can be mixed. Our first sweep lost part of a chunk each time that the checkpoint changed under it, which a test showed as 92 bytes in place of 91.

## What each part gains
These are exact sizes, from `compact/tests/links.rs`, with random references, amounts under 1,000 and small sequences.

| | Plain | Compact |
|---|---|---|
| A transfer between unknown accounts: varints alone | 160 | 147 |
| Between known accounts | 160 | 91 |
| The same, with three rivals for every prefix | 160 | 91 |
| A run of which nine tenths are repeats, for each leaf | 160 | 10, or 87 without references |
| A certificate of 67 votes, two thirds of them with shortfalls | 7,411 | 4,549, or 2,311 after its vouch |

On real processes, `link_bytes_per_transfer` was as follows. Each is one run on a busy machine, with 200,000 wallets. **There are no alternating runs, no figure for processor time, and no run with 100 validators or 40 million wallets.**

| | Before | After |
|---|---|---|
| 16 validators, 5 dark, 12,500 a second, packets of 1,500 bytes | 194, on `f2658f26` | 108.3 |
| 4 validators, 33,000 a second at each gateway, loopback | not measured | 92.5, with both trials below built in |

Among 100, each certificate adds 4.4 KB: about 14 bytes a transfer in batches of 300, and 2 in batches of 2,000. So the aim should hold at the peak, and is missed at everyday load. Receipts need every vote, so those cannot be aggregated.

## Validators whose votes never help
Cutting them off would starve an honest one, and move the bytes to its peers. We tried sending them most batches once those are certified, without signatures: 28 bytes a transfer and the certificate, in a unit test.
It is kept in `afe13ff5`, and is not in the product, since it has not been shown to work on real processes.
A liar that votes in full once in 5 s would escape it, since it cannot be told from a slow honest validator, which a quorum may need at any moment.

## The log is not compact
The same shorthand with whole addresses wrote 57 MiB for about 392,000 transfers, which is 152 bytes each, against 180 in another run. Names would need a directory that outlives every record.
It is kept in `9474c716` and `fa7a812c`, and is not in the product. Twelve tests of disk budgets, archives and vaults failed with it. Those that we read fill a disk with one sender's long run, which then no longer fills it.

## What is left
- A validator's directory copies every address: 33 bytes an account, or 13 GB at 400 million. If other threads could read the ledger's rows, about 5 would do.
- About 260,000 reserves, lost for good, crowd more prefixes than a validator will list. It then takes no names.
- A gateway keeps nothing on disk, so after a restart it fetches a state again.
