# K9: Frozen accounts fill the disks, and nobody votes again

> 2027-01-02, `848d9f4`. **Open.** This page argues that no fix is possible, but that has not been accepted as a proof of a limit.

## How it showed

Two frozen accounts with runs of 4,000, on a test network with no reserve, kept a budget of 2 MiB spent through two checkpoints. With a reserve it takes about two million of those to fill the default budget.

## The cause

A lock on a slot whose votes are split never settles, and is logged again at every checkpoint.

## The fix

None. A fix would have to bound what frozen accounts take, however many reserves are given up.

1. **A validator cannot refuse such a lock beforehand.** When it votes, it has seen one well-formed, funded transfer, exactly as from an honest sender. The rival comes later. To refuse all new locks beyond some share is the same halt, sooner.
2. **It cannot forget that it voted there.** Its vote and `f` hidden ones may be part of a certificate, so a vote for a rival allows a double spend. Not even consensus could release it: while `f` are silent and `f` may lie, either rival may hold a certificate.
3. **Nor can it forget whom the lock pays.** That recipient may hold a receipt, so its reads must be flagged (P8), while those of every account that no such lock pays must not be, or one frozen account would put all balances in doubt for ever.
   The sender chooses the recipients freely. So the flags alone tell any two sets of them apart, and no way of storing them is smaller than the set.
4. So each frozen account leaves some bytes for ever, and any disk is filled by enough of them. The same is true of any account, at 88 bytes.

**What was tried.** A reviewing model proposed to keep only a frozen account's first lock, and one number for the rest. That is safe for votes. We made reads behave so, and a recipient who held a receipt for the second transfer of a run
then got a read that neither counted it nor was flagged. That is a wrong answer, by point 3, so the attempt was dropped.

Only the price can change. Smaller locks would raise it by a factor, and so would one lock for each account once a share is spent, which slows every honest long run from then on. A larger reserve raises it as much, at no such cost.
The network votes again when operators raise their budgets.

## What it cost

Nothing.

## Tests

`frozen_accounts_do_not_fill_a_disk_for_good` in `validator/budget.rs` is expected to fail. `sim/tests/lasting.rs` measures the price.
`a_lock_behind_a_contested_slot_flags_its_own_recipients_read_and_no_other`, in `traps/reading.rs`, is the test that the attempt failed.

## The independent attack

A reviewing model found that an earlier argument showed only that a lock cannot be forgotten, and not that it must be kept in any detail. Point 3 and the attempt answer that. A second reviewing model checked them by reading, and corrected point 2, which had said that consensus would do.
Point 3 shows only that the set of recipients must be kept, and for those that have an account a bit each would do. So a frozen account could cost much less than its 8 KB or so. Point 4 does not depend on that, and it is why no fix is possible.

**What is left.** Whoever gives up about two million reserves can fill every disk with locks that never settle, and then nobody votes. No fix is possible: only the price can change.

**What a user can do.** Choose the reserve with care, watch `lantern_validator_lock_bytes`, and raise the budget.

A model that [read the proof](../runs/second-readings-of-0.4.0.md#four-proofs) refused it: the supply bounds the accounts, and another design could keep room for one lock of each.

## A narrower proof, which nobody has judged

**Claim.** Take any design in which a payment of one reserve opens an account at any address, and validators answer a read from an address alone (P8). Let each store hold `S` bits. Then whoever gives up `N = n·S / 200 + 1` reserves makes it refuse a valid payment, or answer a read wrongly. This assumes that `N < 2^50`, and that the supply holds `N` reserves.

1. The attacker pays a reserve to each of a set of `N` addresses, one after another, and throws the receipts away. Nobody else is faulty. If a payment is refused for good, we are done.
2. There are over `2^(200·N)` such sets, since an address has over 250 bits. All stores together have fewer states. So two sets leave every validator the same.
3. Some address is in one and not in the other. Its read has the same answer after both, and one of those is wrong. A flag is no way out: no sender has signed two transfers.

It uses neither locks, nor the lack of consensus. So no treatment of frozen accounts can end the halt.

**It does not prove the price.** A frozen account takes about 8 KB at each voter, an ordinary one 88 bytes, and the bound is 25 bytes among all validators. So the limit is "enough reserves fill any disk". That two million do is our choice, by a factor of about 90 over plain accounts.
The last reader's objection stands for a genesis whose supply holds fewer than `N` reserves. There a design could keep room for all, and K9 is no limit.

**A later reader,** which is a model, accepted only that enough accounts fill any disk. That takes about 8·10¹⁰ reserves, and this bug two million, so it stays open.
