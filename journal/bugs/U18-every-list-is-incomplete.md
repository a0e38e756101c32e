# U18: One frozen sender makes every account's list incomplete

> 2027-01-09, `619b9194`. Rank 3. **Open.**

## How it showed

A model listed it from the documents of `619b9194`. One frozen sender signs many rivals. Each validator that later recovers tells every reader of every account that its list of the undecided is incomplete, perhaps for ever.

## The cause

Recovery keeps two transfers for a slot. It does not know whom the others pay, and one of them may be certified.

## The fix

There is none, and none was built. A lock would have to keep a bounded summary of the dropped recipients, which changes its record on disk and in reports. A sender could still fill that summary.

**Proof that some such case remains.** Let a lock take at most `b` bits. An owner signs rivals that pay any set of `m` accounts, and one of those is certified and withheld. Its honest voters lose their disks in turn, and liars show each all the rivals, so none can tell which.
Each must then warn all `m` recipients. Once there are more such sets than `2^b`, two of them leave the same lock. That lock warns the members of both, and so some bystander.

That does not excuse three rivals. A recovery could keep eight, as a doubt does while locks are few. Beside a liar that gains nothing, since one false report of a dropped rival flags every list.

## What it cost

Nothing.

## Tests

`one_senders_many_rivals_leave_other_accounts_lists_whole` in `sim/tests/traps/lanes/liars.rs` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof covers only very many rivals and a lock of bounded size, while three rivals are enough today.
