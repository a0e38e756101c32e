# W32: A subscriber whose honest gateway is full can miss a payment

> 2027-01-09, `619b9194`. Rank 2. **Open.**

## How it showed

A model listed it from the documents of `619b9194`. A subscriber's lead gateway hides a payment, and the honest one in its list has no room for a witness. It sees no gap for as long as that lasts.

## The cause

At a full gateway, witnesses give way to leads, and the subscriber then relies on its lead alone.

## The fix

There is none, and none was built. A gateway's places are bounded, so the cure belongs in the SDKs: one that lacks a witness could check its sum by a quorum read, or report a gap.

## What it cost

Nothing.

## Tests

`a_subscriber_whose_witness_has_no_place_is_told_of_a_gap`, in `crates/client/tests/sdk/gaps.rs`, is expected to fail.
