# F30: A slow gateway hides a frozen recipient

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The network was founded by `8cf3c353`, so a freeze may be for good. The only gateway takes 4 s over reads of the recipient. `lantern pay` pays it, with exit 0 and no warning.
With an honest gateway second in the list, it is refused, but not with `--timeout 3`. Python's `pay` pays with honest gateways, as its guide says.

**Promise.** D129: no gateway can hide that a recipient is frozen.

**Cause.** `crates/cli/src/pay.rs:87-91` takes no answer for "not frozen". It waits a quarter of the timeout, which can be less than the 800 ms before the next gateway is asked.

**Repeats.** 3 of 3 runs. **Control.** Through an honest gateway, it is refused.

**The tester's idea for a fix.** Where accounts cannot thaw, refuse without an answer. Elsewhere, warn that it could not be checked.

Nobody has tried to fix it yet. The project has no test of it yet.
