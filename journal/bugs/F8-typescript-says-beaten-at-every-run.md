# F8: TypeScript says `beaten` at every run, for an order whose lane was closed

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A payment times out. Another device opens a lane. A program that opens its wallet and calls `pay` then gets `beaten` at every run, though the guide's cure is "Pay again".
`history()` in a new process calls that dead payment `pending`.

**Promise.** N60: a void or beaten payment may be repeated. D57: its error codes are true.

**Cause.** `sdk/typescript/src/view.ts:47` keeps closed lanes only in memory. So `wallet.ts:177-179` resumes the dead transfer, learns that it is dead, and fails.

**Repeats.** 3 of 3 runs. **Control.** With `sync()` first in the same process, it is paid once.

**The tester's idea for a fix.** Go on to a new payment if the resumed one turns out to be void, or store what a read shows of closed lanes.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f8_typescript_void_order.py) shows it.
