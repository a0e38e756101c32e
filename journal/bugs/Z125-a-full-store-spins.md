# Z125: A TypeScript wallet whose store is full sends one transfer again and again

> 2027-01-02, `6e131f1`. **Fixed.**

## How it showed
The store had no room for a receipt, and reads did not count that receipt, as in a contested slot. `sync` sent the transfer 20 times without a pause, until the test gave the store room. It never said that the store was full.

## The cause
[Z122](Z122-a-full-store-fails-a-paid-payment.md)'s fix ignored every failure to store a receipt. A wallet that catches up delivers only a receipt that it has stored, so it went round again, as in [C17](C17-frozen-or-spinning.md).

## The fix
The failure is ignored only for the payment that the caller asked for. While the wallet catches up, the store's error ends the call, as it always does in Rust.

## What it cost
Nothing.

## Tests
"a receipt that cannot be stored, and that no validator has seen, does not make the wallet spin", in `late-receipts.test.ts`, failed before the fix.

## The independent attack
It held. In 20 cases the store filled at each of its first ten writes, of receipts or of anything, amid repeats and a restart. Nothing spun, no payment that was made was reported as failed, and each was made once when there was room again.
