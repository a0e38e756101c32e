# Z1453: A password that began with a slash was printed

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. An error named the anchor, and that name held the password. One base64 password in 64 begins so.

## The cause

A URL's host ends at the first slash, so the password became the database's name.

## The fix

A URL with an `@` in its path is refused, with no part of it shown. The books and the send log share that code.

## What it cost

An `@` in a database's name must be written as `%40`.

## Tests

`a_password_with_a_slash…` in `crates/postgres/src/servers.rs`.
