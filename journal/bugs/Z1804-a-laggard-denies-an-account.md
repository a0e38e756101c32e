# Z1804: A gateway with no quorum says that an account does not exist

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester. One validator missed a new account's first payment, and the other three were then killed. The gateway, which had shown a balance of 500, answered `exists: false`.

## The cause

After a retry, an account's view made do with one reply.

## The fix

A quorum must have answered, if only to say that they are busy with long answers. To need a quorum's whole replies let a crowd keep a frozen account's wallet from its locks. So under such a crowd the view can still rest on one validator, as its `verified: false` allows.

## What it cost

With no quorum, the views of an account and of its lanes get 503.

## Tests

`an_account_is_not_shown_on_the_word_of_fewer_than_a_quorum` in `gateway-rules/tests/gateway/lookups.rs`.
