# Z7820: Under the shipped unit, validators with different users still cannot share a vault's folder

> 2027-01-10, `a5129076`. Rank 2. **Open.**

**Found by** a model, as a tester, who read that day's fixes to holders and vaults.

**How it showed.** In the set-up of Z7048, with umask 022, the first writer's folders stay 2755. The other validator can never write, alerts, and stops voting once it is full.
It was shown under a seccomp filter that was written to match systemd's, and not under systemd. A twin needs no filter: in a vault with no setgid bit, folders get their maker's primary group.

**The cause.** `vault/src/sharing.rs` calls `chmod` with the setgid bit, which `RestrictSUIDSGID=yes` refuses.

**Cures that were weighed.** None was built.

| Idea | Why not |
|---|---|
| Drop that line of the unit | It weakens every validator, for the sake of few |
| `chmod` without the bit | That clears it, so the next folder gets its maker's primary group |
| And then `chown` to the vault's group | The unit's `~@privileged` refuses that |
| `mkdir` with the whole mode, since it inherits the bit | The umask cuts it, and is the whole process's. A thread or a child with a umask of its own is the cure to try next |

**The way round** is `UMask=0002` and a setgid vault, so that no `chmod` is needed. With it, the tester's script passed under the filter. The guide now says so. That is no fix.

**The test** is `a_vault_is_shared_though_chmod_refuses_the_setgid_bit`, in `vault/src/tests.rs`. It is expected to fail.
