# U33: Behind a proxy that only passes `X-Forwarded-For` on, clients choose who they count as

> 2027-01-09, `619b9194`. Rank 3. **Open.**

## How it showed

A model listed it from the documents of `619b9194`. An operator lists a proxy that neither sets that header nor appends to it. A client then names any address, and escapes the limits for each.

## The cause

To list a proxy is to believe its last entry. None is listed by default, and the `nginx.conf` that we ship sets the header.

## The fix

None is possible at the server.

**Proof.** Take a proxy that sets the header, with two clients at addresses `a` and `b`. Take another that passes it on, with one client that writes `a` in one request and `b` in the next. The server gets the same bytes from the same peer. It must count two clients in the first case, so it does in the second.
A further header, or a secret in one, shows only that the proxy wrote that header. The PROXY protocol would tell them apart, but to require it would end every existing set-up, and many load balancers lack it.

## What it cost

Nothing.

## Tests

`a_client_behind_a_proxy_that_only_passes_the_header_on_cannot_choose_who_it_is` in `http/src/access.rs` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof holds for that header, but it is our choice to rely on it, and the PROXY protocol would tell the two apart.
