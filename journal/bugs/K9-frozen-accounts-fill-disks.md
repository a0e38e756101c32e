# K9: Frozen accounts fill the disks, and nobody votes again

> 2027-01-02, `848d9f4`. **Open.**

## How it showed

Two frozen accounts with runs of 4,000, on a test network with no reserve, kept a budget of 2 MiB spent through two checkpoints. With a reserve it takes about two million of those to fill the default budget.

## The cause

A lock on a slot whose votes are split never settles, and is logged again at every checkpoint.

## The fix

None. No fix can bound it without a price for each account.

1. A validator cannot forget such a lock. Its vote and `f` hidden ones may be part of a certificate, so to forget it allows a double spend. To agree that no certificate exists would take consensus.
2. It cannot refuse such a lock beforehand. When it votes, it has seen one well-formed, funded transfer, exactly as from an honest sender.
3. So each account can leave at least one lock for ever, and any disk is filled by enough accounts. To refuse all new locks beyond some share is the same halt, sooner.

Only the price can change. Allowing one lock for each account once a share is spent would raise it a few times, and slow every honest long run from then on. A larger reserve raises it as much, at no such cost.
The network votes again when operators raise their budgets.

## What it cost

Nothing.

## Tests

`frozen_accounts_do_not_fill_a_disk_for_good` in `validator/budget.rs` is expected to fail. `sim/tests/lasting.rs` measures the price.

## The independent attack

The page said that no fix is possible. Its argument shows only that a validator cannot *forget* a lock, and needs some bytes for each account. So does any account, at 88 bytes, and a frozen one takes about a hundred times that.
To refuse a vote is always safe. So a validator could replace the locks behind a contested slot with one number, the last sequence on which it must never vote again. That would raise the price several times, to that of one lock and its proof.
But reads list those locks and recovery copies them, so both rules would change, and so would the store's format. Nobody has tried that, so the bug is open.
