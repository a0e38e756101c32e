# Z7072: Back on 0.3.0, a send log in a table is misread, and a held deposit is credited

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester, in changes that came after that commit.

**How it showed.** A shop went back to 0.3.0 on its backup. That release copied the newer rows of the table, and credited a returned withdrawal which the screen had refused.

**The cause.** Only a log in files had a version.

**The fix.** Each row's entry now begins with `8 `, which 0.3.0 cannot parse, so it refuses the table. Rows without that are read as before.

**What it cost.** Two bytes a row. A twin on 0.3.0 stops once an upgraded one has written.

**Tested by** `no_row_can_be_read_by_an_earlier_release`, in [`table.rs`](../../crates/merchant/tests/service/table.rs).
