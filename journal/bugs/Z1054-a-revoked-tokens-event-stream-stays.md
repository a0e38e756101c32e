# Z1054: A revoked token's event stream stays open

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A gateway's token was revoked. Its stream of events still got payments 70 s later.

**Cause.** Only WebSockets watched their token.

**Fix.** Any streamed answer breaks off when its token goes, at a gateway, an indexer or a merchant service.

**Cost.** It also does if the token takes another place in the list, as a WebSocket does.

**Test.** `a_streamed_answer_breaks_off_once_its_token_is_revoked`, in [`serving.rs`](../../crates/http/tests/serving.rs).
