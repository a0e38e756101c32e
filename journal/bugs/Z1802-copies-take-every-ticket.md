# Z1802: A stranger that keeps sending a payer's transfer keeps the receipt from that payer

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester. One address sent a signed transfer over and over on 96 streams. Its payer, who had a token, was told `pending` for 2 to 9 s.

## The cause

At most 32 requests wait for one transfer, and one client could have them all.

## The fix

The client with most gives one up, and a stranger gives way to a token. Thirty-two addresses can still crowd out a payer with no token. Its transfer is paid all the same, and it gets the receipt by its slot, as the SDKs do.

## What it cost

A transfer in the queue takes 16 more bytes.

## Tests

`copies_of_a_transfer_do_not_keep_its_receipt_from_its_payer` in `gateway-rules/tests/gateway/rivals.rs`.
