# Z667: One padded receipt held up all of a gateway's short receipts

> 2027-01-08, `031a41dc`. **Fixed.**

## How it showed

A turn lasted 4 µs a byte. Among 100 validators a sender can pad a receipt to over 2 MB, whose turn outlasts the 5 s that others wait. It was found by reading.

## The fix

A long request pays in short idle turns before it is sent. So a receipt of over about 1.2 MB is never shortened.

## Tests

`a_long_request_lets_a_short_one_pass` tests the turns alone.
