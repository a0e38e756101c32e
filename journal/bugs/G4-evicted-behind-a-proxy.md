# G4: Behind a proxy, one address evicted the holders of tokens

> 2027-01-02, `41281c3`. **Partly fixed.**

## How it showed

One stranger opened WebSockets through the proxy, and the server hung up on a token's connection.

## The cause

All of a proxy's connections held places under the proxy's own address. Over HTTP/2 its clients also share a connection, and to close that was the server's only way to be rid of one.

## The fix

On each HTTP/1 request from a proxy, the connection's place moves to that request's client.

On a proxy's HTTP/2 connection, a client that leaves its answer unread, or overflows the line for room, has only its own stream reset. So that this is possible, a stream's end is kept back until its bytes are written.
The connection is closed only if the bytes are still held a second later, which means that the proxy itself does not read.

**What is left.** The tables of such a connection never shrink, and are charged to the proxy. By default they have 96 MB, and strangers can fill that with 1,024 requests at once on each of about 80 connections. One is then closed, whoever else it carries.
Not to charge them would leave memory unbounded. A proxy that keeps at most 32 such connections cannot get that far, nor can one that speaks HTTP/1.1.

**To let such a connection drain was built, and not kept.** It got a `GOAWAY` and 10 s to finish, and at most 32 did so at once, which is up to 96 MB more. We gave a server tables for six full connections, and ample memory for requests.
Each connection carried one feed, and then 1,023 requests that took 3 s. Each figure is of one run.

| Connections | Requests lost now | With draining | Feeds cut now | With draining |
|---|---|---|---|---|
| 12 | 6,138 | 0 | 6 | 6 |
| 50 | 45,012 | 12,276 | 44 | 44 |

So it saves short requests, but only until strangers fill 32 more connections, and it saves no feed. The library frees those tables only with the connection, and only the proxy chooses who shares one.
To allow later connections fewer streams was not built: the proxy would only open more, and strangers' broken streams and dripped bodies still grow their tables.

The open test passes with draining, or if tables are not charged at all. At first it could not, and so it was [replaced](../replaced-tests.md).

## What it cost

One more empty frame for each answer to a proxy over HTTP/2.

## Tests

In `http/tests/serving.rs`, `behind_a_proxy_one_address_cannot_evict_a_tokens_connection` and `behind_an_http2_proxy_one_address_cannot_end_a_tokens_request` each failed before its part of the fix.
`strangers_cannot_have_a_proxys_http2_connections_closed_for_their_tables` shows what is left, and is expected to fail.

## The independent attack

Outside testing's own test passes. A reviewing model found the route through HTTP/2. Another put Go's reverse proxy in front of a real gateway, speaking HTTP/2 to it. For 40 s one address kept 6,000 connections to the proxy open, with unread
subscriptions and answers. All 308 of a token's requests were answered, within 0.4 s, and the gateway held 100 MiB. That attack did not aim at the tables.

**What is left.** Behind a proxy that keeps over 32 HTTP/2 connections, strangers with tens of thousands of requests at once can have one closed that also carries tokens' requests.

**What a user can do.** Have the proxy keep fewer, or speak HTTP/1.1.
