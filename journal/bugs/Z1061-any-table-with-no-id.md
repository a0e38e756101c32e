# Z1061: A running key with no `anchor_id` took any table that had no id

> 2027-01-09, `820d1587`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of the fixes to `619b9194`. Before `lantern anchor setup`, a role's `search_path` came to lead to a second table. The validator made its row there, a standby recovered on the first, and they voted for rivals.

## The cause

The fix of [Q2](Q2-two-roles-two-anchors.md) remembered the empty id of the first table, which matched that of the second.

## The fix

An empty id matches nothing. Such a table counts only while it has the key's row.

## What it cost

If a table with no id is emptied, even a running validator waits for `lantern anchor setup --lost` and a restart.

## Tests

`two_tables_with_no_id_do_not_pass_for_each_other` in `crates/cli/tests/anchor/tables.rs`.

Since [Z2271](Z2271-a-key-file-whose-anchor-was-left-on.md), such a key file does not start, and that test is gone.
