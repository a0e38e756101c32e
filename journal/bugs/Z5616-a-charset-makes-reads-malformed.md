# Z5616: A charset in `Content-Type` makes every read malformed

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester who tried other systems' faults.

**How it showed.** Behind nginx with `charset_types *`, the command could neither read nor pay.

**Cause.** The client compared the whole header.

**Fix.** It parses the media type, with the `mime` crate.

**Cost.** None.

**Test.** `a_proxy_may_add_a_charset_to_a_binary_answer`, in `client/tests/sdk/client.rs`.

**TypeScript** compared the whole header too, and now only the media type. See `client.test.ts`.
