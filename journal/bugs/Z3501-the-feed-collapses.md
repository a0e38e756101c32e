# Z3501: The payment feed collapsed under load, and stayed so

> 2027-01-10, `806db036`. Rank 1. **Fixed.** It has not been run again at full size.

## How it showed

In two full-size runs, with only 120 followed payments a second, gateways spent up to a core on long replies and took in 20 to 25 MB/s more. That went on for 25 s after the backlog had gone. [Z700](Z700-overload-halves-goodput.md) had the same signs.

## The cause

Once the four fast sources were 500 ms late, each of the other 63 was asked for the same receipts. Every page was checked, so the fast ones stayed late. After 3 s a poll was made again, and its late page was checked and dropped.

## The fix

[One source supplies the receipts](../decisions/one-supplier.md), and the rest take turns. A late page counts, and a certificate is checked once.

## What it cost

A supplier that hides a payment delays it by about 0.3 s. It took four liars to delay one at all.

## Tests

`crates/gateway-rules/tests/gateway/feed_load.rs` counts the certificates that a gateway is sent. Without the fix, `each_payment_is_fetched_once`, `a_feed_that_was_held_up_does_not_multiply_its_work` and `pages_that_always_come_after_their_timeout_still_count` fail.
