# Z5206: A browser till never follows a change of keys

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** After two keys were replaced, a till with a connection said that it was ready, with 4 keys of 4. Offline, it refused a customer who had paid.

**Cause.** It asked for keys only while it lacked a seat's.

**Fix.** It asks before each new sale, and when its connection returns.

**Cost.** A request to each gateway for each sale, which nothing waits for.

**Test.** "asks for keys at each start and sale", in `browser-slips.test.ts`.
