# Z3109: Proxy variables are obeyed where they harm, and ignored where they are needed

> 2027-01-09, `806db036`. Rank 3. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** With `http_proxy` set, webhooks and `lantern status` asked the proxy for a loopback address. A validator never uses the proxy for its bucket.

**The cause.** Each HTTP client had its own rule.

**The fix.** `UrlKind` builds the clients for gateways, indexers, webhooks and the command, and never proxies loopback. That also keeps a token for loopback from a proxy. A bucket follows the same rule.

**What it cost.** Nothing.

**Tests.** `a_network_with_its_defaults…` in `cli/tests/merchant/defaults.rs` covers `lantern status`. `vault/src/transport.rs` has the bucket's. None covers webhooks.
