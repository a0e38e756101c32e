# Z1830: an opening that skipped a lane left a given-up transfer payable

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** `draft --thaw --lane 3`, from lane 0, left 10.02 behind, and a given-up 10.00 was paid.

**Cause.** A base leaves room for each skipped lane's opening.

**Fix.** The signer refuses a draft that skips a lane, unless the draft shows that lane's opening or the folder has signed one. The drafter cannot refuse it, since it does not know what was signed and never sent.

**Cost.** A holder who took no part in an opening that was never sent refuses to skip its lane.

**Test.** `an_offline_folder_skips_only_a_lane_that_has_been_tried`, in `crates/client/tests/sdk/thawing.rs`.

Its tester then found [Z2018](Z2018-a-given-up-transfer-is-still-paid.md).
