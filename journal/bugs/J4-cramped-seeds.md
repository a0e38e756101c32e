# J4: With tiny budgets, or links only through relays, some seeds never settle

> 2027-01-02, `79a8f58`. **Partly fixed.**

## How it showed

The simulator now keeps a disk budget by the pruner's rule (`--cramped`). With budgets of 4 to 30 KB, 254 of 1,200 seeds did not settle within 30 s of calm.
We looked at seventy that were still stuck after three minutes. They were of two kinds.

## The cause

1. **Full disks, and validators that reach each other only through gateways.** A gateway offered to relay for validators that were behind or not ready, and not for those that were busy.
   So nobody heard a cut or a signature, no checkpoint came, and nobody voted again. This can happen at any size of budget.
2. **Open locks that take half of the budget.** Each needs its room twice, and no checkpoint frees it. A validator that is short of room gives no vote, not even one that would finish them.
   So they stay open for good. It needs no attacker, but by arithmetic it takes about twenty million open locks at the default budget.

## The fix

The first is fixed. If a batch has no quorum after 2 s, and a validator still says that it is busy, the gateway offers a relay to every validator. All the signers of a checkpoint need one, and not only the full ones.
With that, 15 of 5,000 seeds with budgets of 10 to 30 KB did not settle. In each, the budget was 10 KB, and the locks took about half of it.

For the second, a validator that is short of room still votes on collectors' batches ([`intake.rs`](../../crates/validator-rules/src/replica/intake.rs)). It takes new locks from its [leeway](K8-full-validator-waits.md), so each side of a split can take the other's.
Each peer may have only so many of those open, so at the default budget liars cannot fill the leeway with locks that can be finished. With no leeway, it votes on the part of a batch that it holds, which logs nothing.

## What is left

If each side's own locks leave no leeway, as on a file system that is no larger than they are, they stay open until it is enlarged. No rule of voting can mend that state: a lock may have been part of a certificate, so none may be dropped, and a vote needs one on the disk.
A real validator stops taking locks well before then, and keeps an eighth of its file system. But one batch can overshoot a tiny budget, and locks that [never settle](K9-frozen-accounts-fill-disks.md) can use up any leeway.

## An argument that a part is a limit

Suppose that over `f` validators' file systems hold nothing but open locks, and that no transfer is locked by all of a quorum, even with every validator that has room. A certificate needs a vote of a full one that lacks the lock. It must first store that lock, so it must drop another.
But it cannot tell that the `f` validators which it has not heard from did not certify that other, with its own vote. Without the lock it could sign a rival. So while `f` may be silent, no rule finishes every such state.
This is about leaving that state. It does not show that the state cannot be made harder to reach.

## What it cost

While votes have stopped, validators also try to reach their silent peers through gateways.
A validator's disk can exceed its budget for that. A full one now verifies its peers' batches before it refuses them. Liars can get fresh votes from it on locks that they left earlier, and so add to [their stock](L2-spoiled-turns.md), as they could have done before it was full.

## Tests

`everyone_is_offered_a_relay_while_busy_validators_leave_no_quorum`, in [`paying.rs`](../../crates/gateway-rules/tests/gateway/paying.rs), fails without the fix. CI also runs 150 seeds with budgets of 20 KB and more.
`locks_that_take_half_of_the_budget_are_finished`, in [`standstills.rs`](../../crates/sim/tests/traps/standstills.rs), failed without the second, and so did `abandoned_locks_that_fill_every_disk…` in `validator/budget.rs`, with real processes.
`locks_are_finished_even_if_each_side_of_a_split_took_its_own` was expected to fail, and now passes. `locks_are_finished_even_if_those_of_a_split_fill_the_file_systems` is expected to fail.

## The independent attack

The first fix held. Seeds 20,000 to 20,599 with `--cramped` pass with it, and two fail without it. But the 150 seeds in CI passed without it, so CI now runs those two as well.
By reading, a liar's `Busy` brings offers only while a quorum has not answered, and each validator's offers are still spaced out.

With hoarders, budgets of 20 to 30 KB met the second kind often, before it was partly mended: [191 of 1,999 seeds](J16-simulator-missed-the-faults.md#what-the-sweeps-found).

The votes that take no new lock had two faults. One transfer that a full validator lacked cost the whole batch its vote, which `a_validator_with_no_leeway_votes_on_the_part…` shows.
And a liar could have a largest batch of settled slots voted on, whose certificate is logged with all of it. A validator that is short of room now refuses a batch that is longer than an honest collector's. That test fails with those votes taken out. Frozen accounts' locks can use the leeway up, at K9's price, as they did in four of the seeds below.

Of seeds 0 to 299 with both `--hoarders` and `--cramped`, 12 failed before the leeway, and 6 with it. All six are [K9](K9-frozen-accounts-fill-disks.md): seeds 62, 120, 204, 227, 243 and 299. At the end of each, all of the wallets' locks were frozen accounts', 49 to 101 of them at each validator that was full.
Counted twice, those took from 84% of its budget to well over twice it. Checkpoints still came, and did not free them.

**What is left.** If open locks fill more than `f` validators' budgets and their voting reserves, those cannot take each other's, and locks that need their votes are never finished. By default that takes over twenty million locks.

**What a user can do.** Raise `disk_budget_mib`, and enlarge the file system.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof says nothing of avoiding that state, and overlooks that a lock could be made smaller without being dropped.

[A later reader](../runs/second-readings-of-0.4.0.md#four-proofs), also a model, refused it too: a design with room for one lock of each account never reaches that state.

## A narrower proof, which nobody has judged

The earlier argument was about leaving the state. This is about reaching it, and **J4 is a limit only as a case of [K9](K9-frozen-accounts-fill-disks.md).**

1. **Honest senders' locks need not jam.** One spare lock at each validator finishes them one by one. The voting reserve is that room, and has over 1 GiB by default. So this part is no limit, and is mended.
2. **No rule keeps that room for locks that will settle.** Let `f` validators be silent, so that each of the rest must vote. A collector brings T, which one holder has locked. In one run T's sender is honest, and validator V must vote, or T is never finished. In another, V has heard the same, but the sender has shown a rival to an honest peer whose messages are late. So V votes there too, and T never gets a quorum.
3. **V must then keep something for ever.** The silent may be honest and late, and with the liars they may have certified T. So V must refuse the rival, and yet vote in the first slot of any sender that has not done this. Its state therefore tells any two sets of such senders apart, and `N` of them take `N` bits, however small a lock is made.

So any reserved room is used up by enough senders that each give up a reserve. After that V cannot store a lock, and by 2 it cannot vote without one.

Step 3 takes V's memory alone. If peers may keep it for V, it holds of all their stores together, as in K9. It proves no price.
The test that is expected to fail reaches the state in another way, with file systems that one batch fills. A real network refuses such a budget.
As with K9, the last reader's objection stands where the supply holds fewer reserves than the disks hold locks.

**A later reader,** which is a model, refused this. It reduces to K9's growth of accounts, and says nothing of the state that was reported.
