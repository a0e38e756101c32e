# Z7740: A holder whose randomness goes back draws one nonce for two requests

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a developer, while looking for twins of [Z660](Z660-a-disk-image-brings-back-a-nonce.md). With a kernel that gave each run the same bytes, a holder committed to one nonce for different drafts. No real hypervisor was tried.

**The cause.** The library hashes only the kernel's randomness and the share. A snapshot from any time, not only from between two visits, holds the kernel's generator, which may not be seeded again at once. The ticket is issued later, so it is good.

**The fix.** The hash of the group, the transfer and the earlier approvals is mixed in. For the last holder to approve, those fix the challenge. An earlier one can still draw the same nonce for the same request, which is Z660.

**The cost.** One hash.

**The test** is `a_machine_whose_randomness_goes_back_draws_no_nonce_for_two_challenges`, in `cli/tests/signing/holders.rs`.
