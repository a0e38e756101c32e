# G5: One anonymous address exhausted a gateway's memory over HTTP/2

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

Outside testing took a gateway past 3,000 MiB in 14 s with CORS preflights that it did not read, and in 34 s with connections that each made 1,024 requests and then stayed idle.

## The cause

An answer with no body was charged to nobody, and a preflight's answer repeated a header of its request. And HTTP/2's tables of streams never shrink, so an idle connection kept 1.1 MB.

## The fix

- The allowed headers are a fixed list, and an answer with no body is charged until it is written.
- `http/src/frames.rs` counts frames as they arrive, so it also sees streams that the library refuses by itself, and small pieces of bodies. A connection takes a place for each 64 KB that its tables may ever have held. Tokens and proxies have their own such places.
- Once a budget is at twice its limit, a connection may have only 32 KB unsent. Before, each connection's first answer was always kept.

The merchant service and the indexer run this same server.

## What it cost

A connection that has had over 27 requests at once may be closed when 1,536 such places are held. A browser may send only four headers.

## Tests

Each failed with the fix taken out: `answers_that_are_all_headers_are_charged_until_they_are_read` (1,145 MiB) and `an_idle_http2_connection_takes_what_the_guide_says` (761 MiB), in `cli/tests/gateway/exhaustion.rs`; `http2_connections_are_charged_for_the_most_streams_that_they_have_had` and `a_burst_of_answers_is_cut_off_at_twice_the_budget`, in `http/tests/serving.rs`.

The first attacks, on a debug build with default settings, now peak at 144 and 181 MiB. A flood of oversized headers peaks at 108. Those three, G6's and J10's then ran together for three minutes, against four validators.
The gateway held about 370 MiB from the first minute on, and at most 396. A token's holder was paid within 1.8 s each time, and another address within 0.6 s. G7's and G8's attacks were not in that run.

## The independent attack

Outside testing's own two tests pass at their full size. The merchant service and the indexer were then each attacked for 150 s with unread preflights, idle bursts, and 1,024 unread requests a connection for their OpenAPI files, all at once.
Each held about 200 MiB, and kept answering. The merchant service took up to 6 s for that, on a very busy machine.

By reading, the TypeScript SDK sends only headers that are allowed.

Honest HTTP/2 clients were also tried, all posting one transfer to a gateway with default settings. No connection was lost with 1 or 10 connections of 1,000 requests at once, 40 of 200, or 600 of 20. With 40 or 100 of 1,000
most were closed, as on `8fbde3f`.
