# Z46: A payout that stops midway says that nothing was signed

> 2027-01-02, `835f58a`. **Fixed.**

## How it showed
A payout paid its first 4,096 rows. Another copy of the key then used a slot, and nobody showed that transfer. The payout stopped with "Nothing new was signed".

## The cause
A wallet reviews each run, and a payment that was beaten, with the errors that it gives before it has signed anything.

## The fix
Once a call has signed something, any error that says otherwise becomes `Error::Midway`, which says how many were signed. Its code and the command's advice are those of its cause. A stake that the payout bought counts too.
Where the sentence is true it is unchanged ([Z81](Z81-judge-and-a-wallet-that-asks.md)). The TypeScript SDK and the browser wallet pay one at a time, and say "Nothing new was paid", which is true of a beaten payment too.

## What it cost
A Rust caller that matches on such an error should match on `Error::reason`.

## Tests
`a_payout_that_stops_midway_does_not_say_that_nothing_was_signed`, in `client/tests/sdk/copies.rs`, failed before the fix.

## The independent attack
Another process on the same folder spent the funds in the middle of a real payout. It said that it had signed 4,096, and its repeat that nothing was signed. Both were true.
By reading, each error that says that nothing was signed is reworded, and `unanswered` does not say so.
