# Z1041: `merchant halt` made books with a random salt, so deposit links changed

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** After a loss of the books, the operator halted before the start. Each customer's link was then another, and a deposit to the old one was unmatched.

**Cause.** The command opened the books as the service does, but has no key to derive the salt from.

**Fix.** A command makes no books: it fails where there are none, and creates no file. Only an instance of the service makes or migrates them.

**Cost.** A service that has no books cannot be halted before its first start. Books that it made earlier keep their salt.

**Test.** `halt_makes_no_books_and_halts_those_that_there_are`, in `crates/cli/tests/merchant/losses.rs`.
