# U3: An anchor that goes back with the disk vouches for it

> 2027-01-09, `619b9194`. Rank 1. **A limit in part, by the proof below. The rest is fixed.**

## The proof, for a second reader

**The claim.** No design that keeps P5 through a power cut is safe beside `f` liars if a validator's disk and its anchor's files both go back. A, B and C are honest, and L may lie. At other sizes B, C and L are `f` validators each.

1. Images of both are taken at time `t`. A certifies T with B and L, and no message about it reaches C. Both images are put back, and both machines boot. B's messages are slow from then on.
2. Both machines lose power at `t`, and boot at the same time as in 1. B is dark, L is honest, and nobody has seen T.

In the second history A, C and L must certify a payment in T's slot, within some time. In the first, B is slow for just that long, and every bit that A and C can read is the same. A third record would only move the claim: it holds for whichever set of records a design writes.

**Copies that are not images.** The fault includes exact images, so no design can promise safety under it. A design can only catch some of its other forms, and ours catches these:

| The anchor comes back by | Caught by |
|---|---|
| A dump, logical replication, a promotion, or a recovery to a point in time | The row's stamp, but for one time in a million |
| A base backup or a copy of its files, at another address | The life's keeper, which includes the address |
| The same, at the same address, with no promotion | The stamp, which holds when the files were made |
| A cold copy that is put back in place, and spares the files that are the same, as `rsync` does | Nothing, if the role may see files. It differs from a crash only in files that the server writes again before any client connects |

A row with no stamp now counts as restored. In each case the disk must be an exact image too, or the witness or the `home` file gives it away.

`nor_does_one_that_goes_back_with_the_files_of_its_anchors_server`, in `traps/amnesia.rs`, shows the limit, as does `RowGoesBack` in the model of keepers.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). A base backup, or a copy of the server's files, is [now caught by the stamp](../decisions/images.md#the-stamp-holds-the-files-identity). `cli/tests/anchor/words.rs` has the tests.

## Before that

The rest of this page is from before lineups.

## How it showed

A model listed it, from what the documents of `619b9194` admitted. If an anchor and its validator's disk go back together, the row vouches for the old disk, and the validator can vote twice.

## The cause

Nothing showed that a row had been restored.

## The fix

[Z400's stamp](Z400-a-restored-row-and-a-whole-copy.md) gives away a dump, a failover and a recovery to a point in time. The disk is then in doubt. That page has the cost.

## What is left

**The server's own files go back, with an exact image of the disk, and the validator's machine reboots.** Take validators A, B and C, and a liar L. Both images are taken. A certifies T with B and L, while C is cut off. Both images are put back, and A boots while B is cut off.

In a second history, both machines lost power when the images were taken, L is honest, and B is dark. Every bit of both disks is the same, and so is every message from C and L. An anchored reboot must pay beside `f` dark validators, so A votes, and for a rival of T too.
This covers only a validator with no third record, such as a hardware counter. Nothing refuses an anchor in a container or a virtual machine on the same host, and that is not shown to be impossible.

## A check of that argument

A model that did not write it read it against the code. **It holds for the case in bold,** given that a validator must pay beside `f` dark ones after it and its database have lost power together. Each history has one faulty peer, and A sees the same in both.

It does not cover these, each of which can still give a second vote:

- A copy of the server's files, such as a base backup, that is started with no promotion. That is not the same bit for bit, but the stamp does not look at files.
- A run in which B is in reach. A restart adopts no peer's locks, so only a position that B has followed exposes it.
- A row that `619b9194` wrote last, and the one restore in a million whose hash fits.

## Tests

In `traps/amnesia.rs`: `a_disk_that_goes_back_with_a_dump_of_its_anchor_gives_no_second_vote`, and the expected failure after it.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof covers only exact images while the other honest voter is out of reach, and not a base backup or a row with no stamp.
