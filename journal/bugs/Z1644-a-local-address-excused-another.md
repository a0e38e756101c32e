# Z1644: A name with one local address excused its others from TLS

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. The books' host had an address of the service's machine, and another. The service gave the other its password in the clear.

## The cause

U28's fix exempted a name if any of its addresses was local.

## The fix

Only a socket, `localhost` and a loopback address are exempt.

## What it cost

Books on the same machine, under another name, need a certificate or `sslmode=disable`.

## Tests

`the_books_of_a_real_network_are_verified…` in `crates/merchant/src/books/pool.rs`.
