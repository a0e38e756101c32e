# Q2: Two database roles gave one key two anchors, and both processes voted

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A standby connected to the same database as a role with its own schema. It was told to run `lantern anchor setup`, which made a second table. It recovered, and the two processes voted for rivals.

## The cause

The key file knew its anchor by host, port and database. Which table a bare name means also depends on the role, its `search_path`, and any pooler.

## The fix

The table has a random id in its comment, and the key file has a copy. Each request begins with a statement that fails on any other table, so nothing is written there. `setup` makes no table for an enrolled key without `--lost`.

A key file of `619b9194` has no id, and a running validator may not be able to write it. Such a key takes only a table that has its row, or that the process has seen to have it. So an old copy on a standby is protected with no step.

These were weighed, and not built:

- The schema's name in the key file says nothing of a pooler that leads to another database.
- An id in a row goes with `TRUNCATE`, and an emptied anchor must need no command.
- A second table would not be in a dump of the first, and needs grants of its own.

## What it cost

One more small statement in each request, with no further round trip. A key file with no id waits for its operator if it starts on an emptied table.

A copy of the table has its id, as a second primary does. A key file from before enrolment can still be enrolled in any table.

## Tests

`crates/cli/tests/anchor/tables.rs`.
