# Z800: SDKs called a payment missing while it was on its way

> 2027-01-08, `e20240ab`. **Fixed.**

After a gateway's gap, an SDK checks for five seconds. It then gave as `missing` all that its latest read counted and the feed had not shown.
For a list of accounts it reads every half second, so a busy list was told of a loss although nothing was lost. So was any subscriber whose read ended late.

Now only a check's first read counts, and the feed has five seconds from the end of that. A gap with a loss is reported later by as long as that read took.
Payments that come meanwhile lower `missing`, so on a busy list it can be zero beside a true `gap`.

Both cases are in `crates/client/tests/sdk/gaps.rs` and `sdk/typescript/test/gaps.test.ts`. All four tests failed without the fix.
