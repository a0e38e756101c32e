# F36: The SDKs read two odd answers of a shop in different ways

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** These were shown with a stand-in for a shop, and neither gives money to a forger.

1. A shop says `"invoices": true`, and then leaves `invoice` out, as a cache that drops the query might. The command and Python pay. TypeScript refuses.
2. TypeScript takes a list of keys of 21 KB if its text is outside ASCII. The protocol's limit is 16 KiB.

**Promise.** N92. N89, for the first.

**Cause.** `crates/client/src/link/shop.rs:55` takes a missing field for `null`. `sdk/typescript/src/shop.ts:142` counts characters.

**Repeats.** 3 of 3 runs. **Control.** The script's 29 other cases agree in all three.

**The tester's idea for a fix.** Require the field. Count bytes.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f36_shops_answers_read_differently.py) shows it.
