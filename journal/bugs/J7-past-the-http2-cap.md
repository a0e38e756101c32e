# J7: Past its cap on HTTP/2 connections, a gateway answered almost nobody

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

With twice as many clients as places, 256 of 3,000 were answered.

## The cause

Each newcomer evicted the idlest connection, and one that waits for its payment is idle.

## The fix

Up to seven eighths of the places go last while their request is under way. That ends when the answer begins, or feeds would keep those places for ever (Y9).

## What it cost

An attacker with thousands of addresses can hold those places with slow payments. Newcomers keep the other eighth.

## Tests

`past_the_cap_on_http2_connections_those_that_fit_are_still_answered` and `requests_that_never_end_do_not_keep_most_http2_places`, in `http/tests/serving.rs`. With nothing spared, none of 200 were answered.

## The independent attack

Outside testing's own two tests pass unchanged. No new attack was tried.
