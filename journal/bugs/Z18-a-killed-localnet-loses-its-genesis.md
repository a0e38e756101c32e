# Z18: A localnet that is killed as it resumes loses its genesis

> 2027-01-02, `1c9b65e`. **Fixed.**

## How it showed

`genesis.json` was seen empty while `lantern localnet` resumed. After a kill at that moment the ledger could not be started again.

## The cause

Each start gives the servers new ports, and wrote the network folder and every settings file again in place.

## The fix

[Each of those files](../../crates/net/src/folder.rs) is written beside the old one, synced and then renamed. A link and the file's mode are kept.

## What it cost

One sync for each file. A kill may leave a `.draft` file, which the next start replaces.

## Tests

`a_start_that_is_killed_as_it_writes_loses_no_file`, in `cli/tests/localnet.rs`, has the kernel kill a start at its first settings file, and then at the genesis. It fails without the fix.

## The independent attack

An independent model killed `lantern localnet --prepare` of `bbf38ff` at random moments, 256 times as it resumed. The genesis never changed, every settings file could be read after each kill, and the last start succeeded.
So did the next start after each of 36 kills while a network was being founded. Most of those left a `.lantern-draft-*` folder beside it, which nothing reads or removes. Power cuts were not tried.
