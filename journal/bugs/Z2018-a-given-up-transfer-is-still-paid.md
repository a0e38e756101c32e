# Z2018: A given-up transfer is still paid, if the skipped lane's opening was signed and lost

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

The folder signs `--lane 1`, which is never sent, and then `--lane 2`, with no warning. A given-up 5.00 is paid. With a given-up 800.00, 5.01 is held.
Only a transfer of about the reserve fits.

- **Promise:** holders.md, "To give up a transfer ..., name the next lane. That costs the reserve".
- **Cause:** the base leaves room for the lost opening. That may be unavoidable, but nothing says so.
- **Before:** it has all of Z1830. **Control:** lane 1 alone.

**Fix.** The room was not needed. A draft now leaves room only for openings that the network shows. A validator that has locked another refuses the draft's, as it does for any hidden transfer.

**Cost.** To skip a lane, the drafter and the signer must both be of this build. If the lost opening turns up and races the new one, that is [U12](U12-a-transfer-races-an-opening.md).

**Test.** `an_opening_leaves_only_the_reserve_behind_if_the_one_before_it_was_lost`, in `crates/client/tests/sdk/thawing.rs`.
