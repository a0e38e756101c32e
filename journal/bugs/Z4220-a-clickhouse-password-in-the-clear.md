# Z4220: An indexer sends its ClickHouse password in the clear

> 2027-01-10, `286bb37a`. Rank 2. **Fixed.**

**Found by** a model, by reading. It is a twin of Z3304.

**How it showed.** `http://USER:PASSWORD@HOST` was the documented form, for any host.

**Fix.** A URL with a password, in its authority or its query, must be `https://` or loopback, by the rule that gateways' tokens have. Every shard's URL is judged before any is asked. Redirects are no longer followed.

**Test.** `a_password_goes_over_plain_http_only_to_loopback`, in [`shard.rs`](../../crates/indexer/src/store/clickhouse/shard.rs). ClickHouse has not been tried over TLS.
