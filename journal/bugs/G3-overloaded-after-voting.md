# G3: 429, "did not take the request", for a transfer that went out for votes

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

A client fell into debt while one of its senders had a run out for votes. All of that sender's transfers got 429.

## The cause

Four places said `overloaded` without asking whether validators had heard of the request: the pool, a home's refusal that is passed on, the HTTP server's eviction, and the eviction of a delivery.

## The fix

The pool does not drop a sender for debt while its run is out, and says `pending` if any of it has ever left. An evicted payment gets 202, and a delivery that may have been sent gets 503. Questions change nothing, and still get 429.

## What it cost

Nothing. The merchant service still answers 429 to a request that it evicts, and promises nothing by that.

## Tests

`a_transfer_that_was_out_for_votes_is_not_called_overloaded`, in `gateway-rules/tests/gateway/starving.rs`, and `a_request_that_is_evicted_once_it_may_have_had_an_effect_is_not_called_overloaded`, in `http/tests/serving.rs`, failed with the fix taken out.

## The independent attack

Each other place that says `overloaded` was read, and none does so once validators may have seen the request. Two routes had no test. They now have `an_evicted_delivery_is_called_overloaded_only_if_it_was_never_sent` and
`a_homes_overloaded_is_passed_on_only_for_a_transfer_that_has_gone_nowhere_else`, in `gateway-rules/tests/gateway/`. Both failed with the fix taken out.
