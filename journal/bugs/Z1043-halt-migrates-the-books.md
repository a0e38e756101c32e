# Z1043: `merchant halt` migrated the books under the running older service

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** After the package was upgraded, a halt left the running service answering 503 to everything.

**Cause.** Every connection to the books ran the migrations.

**Fix.** `halt` and `send-log` refuse older books, and change nothing.

**Cost.** Until it is upgraded, an older service is halted through its API, or with its own program.

**Test.** `halt_migrates_no_books`, in `crates/cli/tests/merchant/losses.rs`.
