# F34: the TypeScript SDK followed a gateway's redirect

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A gateway answered 307, and a Node program sent its POST to the server that this named.

**Cause.** `fetch` follows redirects by default.

**Fix.** Requests and feeds take one for a failure. We first used `redirect: "error"`, and a feed then hung: see [Z1200](Z1200-a-stalled-shop-hangs-node.md). Five files of tests had used a redirect as a cheap proxy, and now forward the request.

**Cost.** A gateway must be named by its final URL.

**Test.** The one marked F34 in `sdk/typescript/test/given-up.test.ts`.
