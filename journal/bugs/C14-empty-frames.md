# C14: Empty frames hang a payout past its timeout

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A gateway sent empty messages, or one message of endless empty parts. `payout --timeout 15` still ran after 60 s.

## The cause
The task always had something to read, so its timers were never polled.

## The fix
It yields after each message, and after each read of the socket. The feed yields between its chunks and its bundles too, and no longer moves its whole buffer for each line. TypeScript does not use the stream.

## What it cost
A turn of the scheduler for each message.

## Tests
`empty_messages_cannot_hang_a_payout` and `a_message_that_never_ends_cannot_hang_a_payout`, in `cli/tests/hostile_gateways.rs`. Outside testing's two cases failed before the fix, and passed after it.

## The independent attack
Seven gateways came before the honest one, with default timeouts. They flooded pings, empty text messages, `100 Continue`, one-byte chunks, blank lines or empty events, or dripped a frame, or said nothing.
Each `pay`, `payout`, `balance`, `deliver` and `watch` succeeded, in at most 19 s and 444 MB. With only such a gateway, `finish --timeout 3` ended within 3.8 s. See [the runs](../runs/wallets-last-round.md).
