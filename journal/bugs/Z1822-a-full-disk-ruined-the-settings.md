# Z1822: On a full disk, `lantern merchant key` ruined the settings

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** The command failed, and left half an entry in `merchant.toml`. The service then neither started nor could be halted, until someone edited the file.

**Cause.** It appended in place, and did not cut the file back.

**Fix.** A failed append is cut back. There were two twins. `init` now removes settings that it could not write (a part of Z1827). And where `send-log` must rewrite the file in place, it first takes the room, with blank lines.

**Cost.** None.

**Test.** `a_full_disk_leaves_no_part_of_the_settings_or_of_a_key`, in [`losses.rs`](../../crates/cli/tests/merchant/losses.rs). The twin in `send-log` has none.
