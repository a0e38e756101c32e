# O15: An `init` that fails leaves a store that counts as lost, so a new network may never start

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The key has the mode 400, so `init` cannot add the anchor. It has made the store by then. A second `init` says "just start". The start says "run `lantern anchor enrol`".
After those the validator is `recovering`. With two of four like that, the network never starts. The guide says "`lantern init` once, ever".

**Promise.** N17 (a new network starts with nobody's help).

**Cause.** crates/node/src/process.rs:35-40 makes the store before the key is written, and writes `Founded` last.

**Repeated** 4 of 4.

Control: with the mode 600, the network starts.

**The tester's idea for a fix.** Write the key's line first. Make the store under another name, and rename it when it is whole.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/o15-init-that-fails.sh) shows it.
