# Z3114: Two more URLs work only in `psql`

> 2027-01-09, `806db036`. Rank 3. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** `postgres://user@/db?host=/folder` and `?host=a,b&port=1,2` were refused, with errors that repeated themselves.

**The cause.** libpq's URLs were read by a web URL's parser.

**The fix.** Both are rewritten into forms that it takes. The command leaves out a cause that its error has already quoted, whatever the error.

**What it cost.** Nothing.

**Tests.** `the_settings_may_name_the_hosts_as_for_psql` in `postgres/src/servers.rs`.
