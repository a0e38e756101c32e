# Z664: `signOffline` could sign an order that a closed lane had paid

> 2027-01-08, `031a41dc`. **Fixed.**

## How it showed

It demanded every receipt of the highest lane only. A restored wallet of an account that had thawed was thus sure where `pay` says `unsure`.

## The fix

The kept read says where each closed lane ends, and their receipts are needed too.

## Tests

Z664 in `counter.test.ts`.
