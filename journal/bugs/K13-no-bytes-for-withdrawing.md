# K13: The protocol's page had no bytes for withdrawing

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

Outside testing wrote a client from that page, which said to list slots as `withdrawn`, and not how.

## The cause

The page gave a stream's message only as a list of transfers.

## The fix

It gives `StreamRequest`, byte by byte.

## What it cost

Nothing.

## Tests

`the_protocols_page_gives_the_bytes_of_a_withdrawal`, in `gateway/tests/documents.rs`, builds a message as the page says, and checks that the page says so.

## The independent attack

It held. A Python client that was written from the page withdrew 20 of 50 transfers at a real gateway. Four malformed withdrawals each closed only their own stream.
