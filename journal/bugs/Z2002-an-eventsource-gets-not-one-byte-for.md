# Z2002: An `EventSource` gets not one byte, for as long as a gateway has had no quorum

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

Breaks D93 ("a request that a running gateway leaves open far longer"). **New:** the build before gives 503 in 5 s, as does the control, which lacks `Cache-Control`.
The wait is Z1890's intended fix, but it has no bound: no byte came in 45 s, nor in 130 s (`rig/es.py`). By reading, the shipped nginx (120 s, as Z1806 says) would then answer 504, on which a browser gives up for good. No proxy or browser was run.

Cause: the loop in `follow` (`gateway/src/http/feed.rs`) has no deadline. Fix: after some seconds, answer 200 with only a `retry:` line and end the stream, so that the browser reconnects.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z2002_an_event_source_gets_no_byte.py) shows it.
