# Z5901: A move that succeeds on its second try says that nothing moved

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the pages.

**How it showed.** The transfer was lost on its way. After Try again, the page said "Moved 0.00", while the new address held 99.99.

**Cause.** `moveAll` counted only the transfer that it had signed itself.

**Fix.** It also counts an earlier move that it finishes, so `sweep` yields that too. The page adds up all that is confirmed to the new address, since a refresh may have finished it first.

**Cost.** None.

**Test.** Two in `moving.test.ts`, of which one drives the browser.
