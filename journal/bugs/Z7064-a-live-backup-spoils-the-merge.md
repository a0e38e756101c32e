# Z7064: A sound live backup makes the merge incomplete

> 2027-01-10, `2ef4f2c3`. Rank 3. **Fixed.**

**Found by** a model, as a tester of that day's fixes.

**How it showed.** Of 40 backups by the guide's command under load, 27 made `genesis balances` exit with 3 beside four whole stores: "3 of its records are gone".

**The cause.** The watermark is written in place, so its link goes on rising, and `tar` could read it after the segment. A last record could also be caught half written. [Z5307's fix](Z5307-damage-is-called-complete.md) took both for loss.

**The fix.** The guide's command copies the watermark before it links the rest. The merge passes over a torn record only at the end of the last segment, and only if a whole watermark says that it was not yet synced. A log that ends below its watermark is still named.

**What was not done.** The merge could excuse a short log beside a longer one of the same validator. But nothing proves that two logs are of one life, so that could call a cut log complete.

**What it cost.** Operators must take the new command. What the old one copied under load is byte for byte a cut log, so it is still named.

**Its tests** have this id, in [`backups.rs`](../../crates/cli/tests/validator/backups.rs), which plays the guide's lines, and in [`cases.rs`](../../crates/remains/tests/remains/cases.rs).
