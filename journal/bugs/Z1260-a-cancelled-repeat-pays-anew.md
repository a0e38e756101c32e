# Z1260: a payment that was cancelled during a repeat was signed anew

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `4299d544`.

**How it showed.** `payLink` timed out and was called again. `cancel` returned `cancelled` during that call, which then paid in the next slot.

**Cause.** `pay` took any cancelled transfer as leave to pay anew, whenever it was cancelled.

**Fix.** A call notes which claims are withdrawn as it begins, before it waits for its turn. It fails with `cancelled` if its order is withdrawn later, or if it finds that another device has called off the transfer that it resumes.

**Cost.** Two more listings of the store for each order. After another device's call-off, paying anew can take a second call.

**Test.** The one marked Z1260 in `sdk/typescript/test/given-up.test.ts`.
