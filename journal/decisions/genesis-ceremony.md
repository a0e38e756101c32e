# Founding a network among strangers

> 2027-01-01, `0314bff`. **Holds.**

## The problem

A hundred operators must agree on one genesis, with 40 million balances, and trust no coordinator.

## The choice

The genesis is a pure function of the descriptors, the balances and the parameters. Validators are sorted by key, and
accounts by address, so the order of the inputs does not matter. Anyone assembles, everyone verifies, and they compare one
hash. We considered a second round in which each operator signs the result, and left it out: every vote already signs the
network's id, so running the validator is that signature.

A descriptor signs the network's name, and whether it is a test. Without that, one published for a rehearsal could be
replayed into the real ceremony, and a test key with it.

## Forty million rows

We sort in memory, at 40 bytes a row, and wrote no external sort: a validator needs more memory than that anyway. Rows are
parsed in parallel, in blocks, because each address has a checksum to verify.

| 40,000,000 rows, a CSV of 2.6 GB | Wall | CPU | Peak memory |
|---|---|---|---|
| `genesis assemble` (writes 1.4 GB) | 32 s | 47 s | 1.6 GB |
| `genesis verify --balances` | 34 s | 49 s | 1.6 GB |

One run each, with 8 threads, on a 32-core machine whose load average was about 100. The wall times are noisy.

## A wrong guess

We first kept rows with a balance of zero, since an exchange has many. But an account exists only once it has been paid, and
checkpoints drop the others. With a reserve, validators that had restarted would have disagreed with those that had not about
whether such an account was open. Those rows are now checked, and left out.
