# W32: A subscriber whose honest gateway is full can miss a payment

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model listed it from the documents of `619b9194`. A subscriber's lead gateway hides a payment, and the honest one in its list has no room for a witness. It sees no gap for as long as that lasts.

## The cause

At a full gateway, witnesses give way to leads, and the subscriber then relies on its lead alone.

## The fix

In both SDKs, a witness that is refused for lack of room counts as a gap, once a minute. Like a gateway's gap, that is reported unless a quorum read proves that the subscriber lacks nothing.

## What it cost

Each such subscriber makes a quorum read a minute. One that has not said what it holds may be warned of a gap as often, and any gateway in its list can bring that about.

## Tests

`a_subscriber_whose_witness_has_no_place_is_told_of_a_gap` in `crates/client/tests/sdk/gaps.rs`, and its twins in `sdk/typescript/test/gaps.test.ts`.
