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

`a_transfer_that_was_out_for_votes_is_not_called_overloaded`, in `core/tests/gateway/starving.rs`, and `a_request_that_is_evicted_once_it_may_have_had_an_effect_is_not_called_overloaded`, in `http/tests/serving.rs`, failed with the fix taken out. The home's refusal and the delivery have no test of their own.
