# Z561: An opening that settled between two reads hid a hold

> 2027-01-08, `955fbc83`. **Fixed.**

Rust reads closed lanes side by side. If a withheld opening settled meanwhile, it could see the lower lane cut, and the new one absent. It then showed too little held, and doubted too few ids.

If any lane is absent, the rows must now hold all that the first read said, or they are read again. TypeScript reads from the lowest lane up, one at a time, and so can see only too much.

The test is `an_opening_that_settles_between_two_reads_hides_no_hold`, in [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs).
