# Z1022: Files that commands have saved are gone after a power cut

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A power cut a second after a command took a saved receipt, a signed transfer, a joined network's folder, and the mark of a restored wallet.

## The cause

Each was renamed into a folder that was never synced. The mark was not synced at all, and came after the key.

## The fix

[Each such step](../../crates/net/src/durable.rs) syncs the folders above it, and a new folder's contents are synced before it gets its name. That also covers the blobs of a genesis, and an HSM's wallet. The mark is written before the key.

## What it cost

A few more syncs for each command that saves a file.

## Tests

`what_a_command_saves_is_synced_with_its_folder`.
