# Z5703: A PostgreSQL URL with a port and no host is refused

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** `psql` takes `postgres://user@:5432/db?hostaddr=127.0.0.1`, and we did not.

**The cause.** [Z3114](Z3114-two-more-urls.md) was mended only for a URL with nothing after its user.

**The fix.** With no host, the port moves into the settings, as the user does.

**What it cost.** Nothing.

**Its test** is `a_url_may_have_a_port_and_no_host`, in [`servers.rs`](../../crates/postgres/src/servers.rs).
