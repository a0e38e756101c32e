# Z1054: A revoked token's event stream stays open

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** After the reload, new requests with the token get 401. Its stream of server-sent events still gets payments 70 s later. The payments are public, so what it keeps is its place at the gateway.

**Promise.** N33, which is refuted if "a revoked token's stream stays". The guide itself promises only to close a WebSocket.

**Cause.** `Entrance::set_access` judges later requests, and only WebSockets watch it (crates/http/src/entrance.rs:23).

Control: a restart.

**The tester's idea for a fix.** End a streamed answer whose token has gone.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1054_revoked_tokens_stream_stays.py) shows it.
