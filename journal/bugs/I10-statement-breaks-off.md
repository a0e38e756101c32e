# I10: Behind a default nginx, a statement that breaks off looks whole

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

With the indexer killed part way, a client behind nginx got status 200, no error, and 1,000 lines of 20,000.

## The cause

nginx speaks HTTP/1.0 by default, where a closed connection is the normal end of an answer that has no length.

## The fix

Over HTTP/1.0 the indexer makes the statement twice from the same view, and sends its length first. A short answer is then an error at the proxy and at the client.

The merchant service had the same flaw. It refuses HTTP/1.0 for its statement, and names the setting for nginx. `a_statement_is_not_sent_where_a_part_would_look_whole` tests that.

## What it cost

Twice the queries, and a later first byte, for such a client.

## Tests

`a_statement_over_http_1_0_says_how_long_it_is`. Behind a default nginx, a kill now gives the client an error: 260,240 bytes read, and 4,968,721 more expected.

## The independent attack

Behind a default nginx, a kill again gave the client an error, after 259,960 of 5,228,961 bytes. The first reproduction does not catch that error, and so exits with 1 though the bug is gone. See also [Z60](Z60-a-statement-holds-up-a-repair.md).
