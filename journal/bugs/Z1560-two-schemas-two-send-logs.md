# Z1560: Two schemas gave one service two send logs

> 2027-01-09, `d4ce3c25`. Rank 1. **Fixed.**

**Found by** a model that read `d4ce3c25` for twins of Q2.

**How it showed.** `lantern merchant send-log`, run with another `search_path`, made a second table and began the log anew there. Two copies of a service could then each follow its own.

**Cause.** `CREATE TABLE IF NOT EXISTS` looks only in the role's first schema, and the new table hides one in a later schema.

**Fix.** A table is made only if the whole database has none of that name. A role that cannot see that one is refused.

**Cost.** Services that are to have separate tables need separate databases. Tables that exist go on working.

**Test.** `a_role_with_its_own_schema_gets_no_second_table`, in [`table.rs`](../../crates/merchant/tests/service/table.rs).
