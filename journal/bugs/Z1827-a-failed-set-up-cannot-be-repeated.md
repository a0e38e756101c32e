# Z1827: after a disk fault, `wallet create` and `merchant init` could not be repeated

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** A new folder "already holds a wallet", whose phrase was never shown.

**Cause.** Each left its file behind when a write or a sync failed.

**Fix.** Each removes the file that it made, and reports the fault.

**Cost.** Nothing.

**Test.** `a_key_whose_folder_cannot_be_synced_is_not_left_there`, in `crates/client/src/wallet/key_file.rs`. `merchant init` has none.
