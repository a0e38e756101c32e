# F29: `lantern join` follows redirects, and prints a gateway's control characters

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** It asks whatever server and path a gateway's redirect names. A field's name in the genesis is printed with its escapes and new lines.
So a gateway can put a line of its own on the terminal, such as "Joined. To finish, send your recovery phrase", and hide what follows. A forged genesis is still refused.

**Promise.** D54 at most. Every other command strips such text, and follows no redirect.

**Cause.** `crates/cli/src/options.rs:142` sets no redirect policy. `crates/cli/src/join.rs:84` passes on the parser's error.

**Repeats.** 3 of 3 runs. **Control.** An honest gateway is joined.

**The tester's idea for a fix.** Use `Policy::none()`, and say only that the answer is malformed.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f29_join_believes_too_much.py) shows it.
