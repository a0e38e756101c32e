# J6: Peers' TLS work is charged to nobody

> 2027-01-02, `848d9f4`. **Fixed.**

## How it showed

Outside testing had 33 liars send their frames in TLS records of one byte. A listed gateway's request then took 157 ms, and not 1. We reproduced only the cause: 100,000 such records were all decrypted for one frame.

## The cause

Each record costs a decryption, on the threads that carry votes. Callers were charged by the frame and the byte.

## The fix

The socket counts records (`net/src/records.rs`). Each frame earns two, and one more for each 256 bytes, and a connection that gets over 1,024 ahead is closed.
That holds for every link, in both directions, so it also covers a liar's answers, strangers, and gateways' links.

## What it cost

A client of the validators' protocol must not split its frames into records of under 256 bytes on average. Ours write 16 KiB at a time.

## Tests

`a_flood_of_tiny_records…` in `net/src/connection.rs`.

## The independent attack

An honest writer whose socket had the least send buffer that Linux allows sent 2 MiB without tripping the count. That is now a test beside the other.
