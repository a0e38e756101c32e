# G4: Behind a proxy, one address evicted the holders of tokens

> 2027-01-02, `f95fbcd`. **Fixed.**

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
