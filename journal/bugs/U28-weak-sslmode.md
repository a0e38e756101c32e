# U28: A server was believed with no check of its certificate

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, by reading the guides. On a real network an anchor or a send log's table with `sslmode=require` was encrypted, but anyone on the path could answer for it. The books checked nothing by default.

## The cause

`require` counted as a firm choice, though it is what providers put in the URLs that they hand out. The books had no rule.

## The fix

`require` with no root now means `verify-full`. Books on another machine follow the same rule. `disable` is still honoured, for a link that is authenticated otherwise, and so is `verify-ca`, which needs a named root.

## What it cost

Some URLs need `sslrootcert` before the upgrade. Until then the process does not connect.

## Tests

`a_certificate_is_checked_unless_the_url_says_otherwise` in `crates/postgres/src/servers.rs`, and `the_books_of_a_real_network_are_verified…` in `crates/merchant/src/books/pool.rs`.
