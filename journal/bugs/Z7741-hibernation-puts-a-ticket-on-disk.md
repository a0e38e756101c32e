# Z7741: Hibernation puts a nonce's ticket on the disk

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a developer, by reading alone. No machine was hibernated.

**The cause.** The guide says that no disk image brings back a nonce. But the image of a laptop that hibernated between its two visits holds shared memory. The kernel counts the time away as sleep, so the check of the clock passes, at each restore.

**The fix.** A ticket notes how long its machine has slept. It is void if that has grown, and the kernel names a device to resume from.

**The cost.** On such a machine, any sleep between the two visits restarts the request, since the clocks do not tell the two kinds apart.

**The test** is `a_ticket_is_void_once_its_machine_may_have_hibernated`, in `custody/src/nonce.rs`. It alters a ticket, and covers only the rule.
