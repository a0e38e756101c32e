# U36: with no anchors, a mass reboot beside one dark validator waits for operators

> 2027-01-09, `619b9194`. Rank 2. **A limit.**

## How it showed

A model listed it, from the documents of `619b9194`. Of four, one reboot and one dark validator stop payments until `lantern trust`. This is also W24 and W60.

## The cause

After a reboot, a validator with no anchor has only its disk, which may be a restored copy.

Take `3f + 1` validators, of which a set `R` have rebooted, `D` is silent, and at most `2f` vote. If `R` has at most `f` members, here is a run that looks the same to all honest ones that speak. `D` is honest and cut off. A transfer was certified by `R`, `D` and up to `f` of the voters, who lie and deny it. The disks of `R` then went back to before that. This is a quorum, since `R` and `D` together are at least `f + 1`. The other voters never saw it. If `R` voted again, they and all the voters would certify a rival whenever they are a quorum, which is just when payments would resume.

If `R` is larger, let `f` of them have old disks, and the rest be whole and ignorant. One member of `D` and `f` liars complete the first quorum.

## The fix

None is possible while those `f` old disks must be survived beside `f` liars. [An anchor](../../docs/anchors.md) is the record that tells the two runs apart, and a real network's validator must have one or decline it.

## What it cost

Nothing.

## Tests

`a_reboot_beside_f_silent_validators_needs_no_operator`, in `crates/sim/tests/traps/reboots.rs`, has anchors. `with_f_dark_a_reboot_ends_at_its_operators_word` shows the wait without them.

A model that [checked the proof](../runs/checking-the-proofs.md) found that it holds, for validators with no anchor.
