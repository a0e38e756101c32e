# C17: The TypeScript SDK can be frozen, or spin

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
One event of a feed blocked the event loop for many seconds, and so did a long list of locks. A wallet that held a receipt which reads did not count read for ever.

## The cause
The gateway chose how many signatures were checked in one go. And the wallet never handed its receipt to the validators.

## The fix
The event loop gets a turn every 20 ms, between bundles and between locks. A bundle may not be longer than its batch, nor a list of signers than the committee. Locks are sifted before they are checked. The wallet delivers such a receipt. Rust bounds the list of locks too.

## What it cost
Nothing that was measured.

## Tests
Three tests in `hostile.test.ts`. Outside testing's three cases failed before the fix, and passed after it.

## The independent attack
Behind the seven flooding gateways of [C14](C14-empty-frames.md), with the browser wallet's timeout, the SDK paid, delivered and watched each time. The event loop's longest stop was 290 ms, on a loaded machine. Floods of valid signatures were not tried again.
