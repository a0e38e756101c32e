# Z1057: `merchant halt` said "Halted" on an unmounted volume

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** On a restored machine the command ran before the volume was mounted. The service then signed, and sent 500.00 that had been cancelled.

**Cause.** It made new books on the bare mount point, and halted those.

**Fix.** A command makes no books: it fails where there are none, and creates no file. Only an instance of the service makes or migrates them.

**Cost.** A service that has no books cannot be halted before its first start.

**Test.** `halt_makes_no_books_and_halts_those_that_there_are`, in `crates/cli/tests/merchant/losses.rs`.
