# KN7: One reboot and one lost disk among four wait for an operator, though all answer

> 2027-01-10, `6b8a55a2`. Rank 2. **A limit, by the proof below.** A second reader, a model, [accepted it, with flaws](../runs/second-readings-of-0.4.0.md#four-proofs).

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

**The claim.** Among `3f + 1` with no anchors, no safe design goes on by itself once `f` stores are lost and one other validator has rebooted, if it must bear `f` liars and notice or survive an old disk (P10). A, B and C are honest, and L may lie. At other sizes A, C and L are `f` validators each.

1. A, B and L certify T. The payee keeps the receipt, and no message about it reaches C. A loses its store. B reboots on an image of its disk from before T. L acts as if it had seen nothing.
2. A loses its store. B reboots on its whole disk. Nobody lies, and nobody has seen T.

Every honest validator sees the same in both. If a payment in T's slot is certified in 2, it is in 1.

**Its premise is a choice.** History 1 has `f + 1` impaired disks at once. A reboot of all is let through at just that risk ([KN1](KN1-more-than-f-old-disks.md)), since nothing there is known to be lost. Here `f` are known to be, so one image is enough to spend twice, and we wait.

**The way out** is `lantern trust` at B, which its `/ready` says. With an anchor, B only restarts. `waits::a_reboot_beside_a_lost_disk_of_four_takes_the_word_of_its_operator` checks the wait and the way out.
