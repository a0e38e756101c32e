# Z1240: Sixteen addresses keep a receipt out of every gate

> 2027-01-09, `619b9194`. **Open.** No network runs the rule.

**Who found it.** A model, in the simulator, playing one of [the four untried attacks](../incidents/attacking-the-gate.md#to-try-before-it-is-switched-on).

**How it showed.** As each turn begins, sixteen strangers deliver a stock to every honest validator. A merchant's receipt from a contested payer is then answered `Busy` for all three turns that were played. It is taken once the attack ends. That breaks P7, and loses nothing.

**The cause.** Each source may take half of what is left of the allowance for deliveries. Sources that come together leave one part in `m + 1`, but sources that come in turn leave one part in `2^m`. By arithmetic, about seventeen empty the real 48 MiB.

**The fix.** None was tried. A smaller share only raises the number of addresses, which are free. Two leads: queue deliveries and draw among them by lot, or keep a part for receipts that a gateway's known customers bring.

**What it cost.** Nothing was changed.

**Its test.** `sixteen_addresses_keep_out_no_receipt`, in [`seals.rs`](../../crates/sim/tests/traps/seals.rs), is expected to fail.
