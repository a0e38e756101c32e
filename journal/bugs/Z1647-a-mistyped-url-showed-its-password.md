# Z1647: A URL with `?` and `&` mixed up had its password printed

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. The password became part of another setting, or of the database's name, and an error quoted that.

## The cause

Neither slip was noticed.

## The fix

Both are refused, with no part of the URL shown.

## What it cost

Nothing.

## Tests

`a_bad_url_is_refused_without_showing_its_password` in `crates/postgres/src/servers.rs`.
