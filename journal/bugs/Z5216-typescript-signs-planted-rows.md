# Z5216: TypeScript signs planted payments to itself

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** A writer with no key planted two in turn, for one slot, and `refresh` signed both. A hostile gateway split the votes with them, and 990.00 of 1,000.00 was held.

**Cause.** Markers, openings, refunds and call-offs were stored with no signature, so any transfer to oneself was trusted. The rules also counted rows whose signatures nobody had checked.

**Fix.** All are stored with their signatures. The rules count an open transfer only if its signature verifies, or they gave it in this process. A store cannot delete, so upkeep that finds an unproved row in its place takes the next name.
We thought of signing any marker, since it costs one unit. But it would be a rival for the owner's next payment, whatever that is worth.

A writer who can also delete can still put an old store back, or mark a row as cancelled and so have its call-off signed. No signature in the store can show that.

**Cost.** A marker that 0.3.0 left pending, and that no gateway shows, waits for `resend` or `cancel`. The browser wallet lists it. Other upkeep of 0.3.0 is given again by the rules.

**Test.** "nor is a transfer to the account itself", in `signing.test.ts`, for six rows and both kinds of key. `old-store.test.ts` opens two stores that `6b8a55a2` wrote.
