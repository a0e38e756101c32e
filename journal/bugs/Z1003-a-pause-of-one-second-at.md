# Z1003: A pause of one second at an archive turns a receipt into a final `receipt_expired`

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Three validators had pruned a receipt, and an archive had it. While the archive was paused for a second, or restarted, a lookup gave a final 410.

## The cause

A quorum of denials ended the lookup, after 100 ms for the rest. A transfer that was sent again got the same answer.

## The fix

No answer is final until every validator has denied the receipt. Until then a lookup gets 503, after up to 5 s for a validator that was lately heard.
A transfer that is sent again waits up to 10 s. It then gets the code `receipt_expired` with `retry` set, and words that say only what is known: the slot is settled, and its receipt is out of reach.

The first fix gave each slot a minute of patience in an hour, which left a long absence, and [Z1700](Z1700-an-archives-second-pause.md). That memory is deleted.
To answer the transfer with `pending` would keep it so for ever beside one dark validator. Even a minute of that broke P5 in three of the simulator's seeds.

## What it cost

While any validator is dark, or a liar ignores lookups, no lookup gets 410. The Rust SDK does not wait for that validator. That of `619b9194` asks again until its timeout.

## Tests

`gateway-rules/tests/gateway/lookups.rs`.
