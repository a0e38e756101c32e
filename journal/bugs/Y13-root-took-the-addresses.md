# Y13: `roster fetch` as root locked the service out of `peers.toml`

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The file became root's, and a gateway then could not start.

## The cause

A file was replaced by a draft that had its mode, but not its owner.

## The fix

The draft takes the owner and the group too. The tester's script no longer reaches this, since its validator has not moved, and the file is then left alone.

## What it cost

Nothing.

## Tests

`a_file_that_root_replaces_keeps_its_owner`.
