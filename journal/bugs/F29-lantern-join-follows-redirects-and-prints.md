# F29: `lantern join` follows redirects, and prints a gateway's control characters

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `lantern join` followed a redirect, and printed a gateway's own lines.

**Cause.** Its client had no policy for redirects, and it passed on the parser's error.

**Fix.** It follows none, and says only that the answer is not a genesis.

**Cost.** A gateway must be named by its final URL, as for every other command.

**Test.** `joining_follows_no_redirect_and_prints_none_of_a_gateways_words`, in `crates/cli/tests/hostile_gateways.rs`.
