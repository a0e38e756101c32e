# Z1022: Files that commands have saved are gone after a power cut

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Each command exits with 0, and the power is cut a second later. These are gone: `pay --receipt`'s file, `sign`'s `signed.json`, `join`'s folder, the `short-keys.json` that an offline till needs,
and `wallet restore`'s mark `restored`. The restored key stays. So by reading (`options.rs:212`), that wallet's first payment goes through a gateway, with no warning. `wallet create` is sound.

- **Promise:** R4, N63, N90.
- **Cause:** `crates/cli/src/options.rs:418`, `:435` and `:475` rename, and never sync the folder. `crates/cli/src/wallet.rs:60` syncs nothing, and comes after the key. `write` in `crates/net/src/folder.rs` is alike.
- **Script:** `z1022_power_cut_takes_saved_files.py`. **Control:** a sync before the cut.
- **Fix:** sync the folder after each rename. Write the mark before the key.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1022_power_cut_takes_saved_files.py) shows it. CI does not play that.
