# J12: The merchant service refuses a valid receipt of over 2 MiB

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
Found by reading. Others can pad an honest payer's batch, and `POST /v1/receipts` then refused its receipt.

## The cause
The limit allowed for a long run, and not for long votes.

## The fix
The limit is the longest receipt of 128 validators, which is 32 MB. A larger one would not fit in a key's share of the server's memory.

## What it cost
Nothing: the server's budgets are the same.

## Tests
In `crates/merchant/tests/service/payments.rs`: `the_longest_receipt_can_be_handed_in`, with 16 validators.
