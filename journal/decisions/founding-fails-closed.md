# Founding again fails closed

> 2027-01-10, `6b8a55a2`. **Holds.**

## The problem

[The merge](founding-again.md) believed nothing, and so dropped whatever it could not verify. Testers, who were models, found five ways in which that undid payments with exit 0:
[an unknown committee](../bugs/Z6000-a-stale-folder-undoes-payments.md), [damage](../bugs/Z5307-damage-is-called-complete.md), [a file's name](../bugs/Z5601-files-are-passed-over.md), [a second history](../bugs/Z5300-two-histories-go-unnoticed.md) and [retired keys](../bugs/Z6007-retired-keys-write-the-next-genesis.md).
Each reader decided alone to pass something over. Now all of them add to one list, and the result is complete only if that is empty.

## The options

| Question | Chosen | Rejected |
|---|---|---|
| One store is damaged, and another whole | Incomplete | Complete if any is whole. The whole one may be stale, and logs cannot be lined up |
| A receipt does not verify | Incomplete | To ignore it as a forgery. One flipped bit in a true receipt looks the same |
| Which committees are doubted | Those whose retired keys and `f` liars are a quorum | Every closed one. One change of key would then spoil each merge and each proof of reserves until the next checkpoint, though an honest validator had signed |
| What only a doubted committee signed | Counted, and named | To leave it out, which undoes true payments. To believe it if `f + 1` stores have it: anyone can hand in that many |
| A late certificate for a slot below the checkpoint | Incomplete, unless an early one is there too | To refuse it, as the tester proposed. Validators certify a settled transfer again for a wallet that repeats it |
| A lock with no certificate | [Incomplete](../bugs/Z7120-votes-with-no-receipt-are-called-complete.md) | Only if `f + 1` stores have it. The other voters' disks are the ones that were lost |

## What ran

[The seeded test](../../crates/remains/tests/remains/seeded.rs) makes 600 pasts, with changes of keys and checkpoints. It writes their stores, parcels and receipts, harms them, and merges them in two orders.
No result that was called complete was wrong.

| Sources | Exact | Incomplete | Refused |
|---|---|---|---|
| Stale | 124 | 26 | 0 |
| Damaged | 31 | 110 | 9 |
| With files gone | 29 | 59 | 62 |
| Beside a forged one | 18 | 42 | 90 |

Against the old merge, that test and seven of the eight stories beside it fail. The eighth guards against a false alarm.

Four whole stores with 100,001 transfers were merged three times by each, on three busy cores. The old program was a release build, and the new one a development build, so these overstate the cost.

| Transfers below the checkpoint | `6b8a55a2` | Now |
|---|---|---|
| 0 | 0.18 to 0.20 s, and 100 MiB | 0.39 to 0.51 s, and 119 MiB |
| 81,921 | 0.15 to 0.18 s, and 88 MiB | 0.40 to 0.46 s, and 112 MiB |

## What is left

- Nothing shows that keys are retired if neither the folder nor any source has that roster.
- A parcel that is gone or ends between two entries, and a file of receipts that ends between two lines, look like stale ones.
- Anyone who may hand in a source can make the result incomplete. The command names it, and operators leave it out.
