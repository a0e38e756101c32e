# A seeded mix of all three wallets

> 2027-01-09, `8c27150a`. **Holds.**

**The problem.** Each path of each SDK had its own tests, and the bugs that paid twice lay between them.

**The choice.** `sdk/python/tests/test_mixed.py` drives the command, Python and TypeScript as processes, on two devices, against a real network. Each bill has its own recipient, so one quorum read says how often each was paid. A gateway keeps a transfer, loses its answer or kills its sender at the moment it arrives, so no fault depends on a clock.

**What it showed.** Three of its eight seeds fail on `619b9194`: two pay twice, and one calls a paid bill unpaid. It found nothing in today's code. It took 43 s on the former, and 109 s on a debug build of the latter, on three cores of an overloaded machine.

**What it leaves out.** Steps take turns, so no votes split. Nothing expires, and no receipt is pruned.
