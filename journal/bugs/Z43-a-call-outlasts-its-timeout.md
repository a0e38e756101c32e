# Z43: A wallet's call can outlast its timeout

> 2027-01-02, `f5de1a1`. **Open.**

## How it showed
With a timeout of 9 s, and a silent gateway that was given all the time allowed, `Wallet::pay` had not ended after 10 s.

## The cause
The timeout bounds each request. A payment makes several in turn: reads, a look at the history, and the transfer. By reading, the TypeScript wallet does the same. No request waits for ever, and no answer is wrong.

## The fix
None has been tried. One deadline for the whole call is not enough: silent gateways can take two thirds of the timeout from a read and again from the transfer, so the call would then always fail, which is [C11](C11-silent-gateways.md).
The requests must share the time, and gateways must be asked sooner.

## What it cost
Nothing yet. A Rust caller can drop the call at a deadline of its own, and treat the payment as pending.

## Tests
`a_payment_ends_by_its_timeout`, in `client/tests/sdk/wallet.rs`, is expected to fail.
