# Z3104, Z3110: Whatever is no known URL becomes a path

> 2027-01-09, `806db036`. Rank 2. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** `--database "host=… password=…"` made a SQLite file with that name, so two instances had separate books. `vault = "None"` passed the start, and `store = "~/store"` made a folder named `~`.

**The cause.** Every text is a valid file name.

**The fix.** One check, `NotAPath`, judges every path in the settings of the validator, the gateway and the shop, and every path on the command line that does not exist. It refuses padding, `~`, variables, and a first part with `:`, `=` or `@`, and never quotes the text. `./` or `/` in front makes anything a path. We do not expand `~`: a validator that had a store in the folder `~` would start on an empty one. The shop says which database it uses. On a real network, a validator needs a vault's folder unless it has copied there. An indexer refuses a missing relative one, and warns of another.

**What it cost.** An upgrade step. A bucket that does not exist is still first tried when a segment closes. The SDKs' own folders are not judged.

**Tests.** `what_was_not_meant_as_a_path…` in `cli/tests/merchant/defaults.rs`, `…what_becomes_of_receipts` in `cli/tests/anchor/operating.rs`, and `net/src/paths.rs`.
