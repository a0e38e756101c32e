# Z663: `signOffline` could sign an order that had just been paid

> 2027-01-08, `031a41dc`. **Fixed.**

## How it showed

It looked for the order, and then chose a slot. If another call or tab paid it in between, it was signed again in the next slot.

## The fix

It looks again once it has chosen the slot, as `pay` does.

## Tests

Z663 in `counter.test.ts`.
