# G4: Behind a proxy, one address evicted the holders of tokens

> 2027-01-02, `f95fbcd`. **Partly fixed.**

## How it showed

One stranger opened WebSockets through the proxy, and the server hung up on a token's connection.

## The cause

All of a proxy's connections held places under the proxy's own address.

## The fix

On each HTTP/1 request from a proxy, the connection's place moves to that request's client.

## What it cost

Over HTTP/2 a proxy's clients share a connection, so it cannot be one client's. The guide says to have the proxy speak HTTP/1.1.

## Tests

`behind_a_proxy_one_address_cannot_evict_a_tokens_connection`, in `http/tests/serving.rs`, failed with the fix taken out.

## The independent attack

Outside testing's own test passes. Through a proxy that speaks HTTP/2, one stranger that left a long answer unread had the connection closed, and with it a token's feed.
`behind_an_http2_proxy_one_address_cannot_end_a_tokens_request` shows it, and is expected to fail.

No mend was built. Once the library has an answer's bytes, the server can free them only by closing the connection. It could refuse HTTP/2 from proxies, which would stop every gateway that is set up so.
