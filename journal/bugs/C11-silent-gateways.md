# C11: Two silent gateways stop an account for ever

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
With two silent gateways first in the sender's order, every `pay` and `finish` exited with 75.

## The cause
The third gateway was due after 15 s, which is the command's timeout, and each try began again at the first. Reads had the same fault with more gateways. In TypeScript, a silent gateway also kept an honest one from a second try.

## The fix
By two thirds of the timeout, both SDKs have asked every gateway, for a transfer or a read. TypeScript asks each gateway again at its own pace.

## What it cost
A transfer that has waited that long is queued at every gateway, which adds to a long backlog.

## Tests
`seven_silent_gateways_only_delay_a_payment`, in `cli/tests/hostile_gateways.rs`; `every_gateway_is_asked_before_the_timeout_however_short_it_is`; `hostile.test.ts`. Outside testing's two cases failed before the fix, and passed after it.

## The independent attack
In TypeScript, with the default timeout, seven gateways came before the honest one. They said `pending`, `overloaded` or `conflict`, or gave junk, silence or an endless answer. A new wallet paid each time.

But `deliver` failed behind the silent and the endless ones: it reached the honest gateway after 10.5 s, and its read then waited for the seven again. That read now begins at the gateway that took the receipt.
"seven silent gateways only delay a delivery…", in `hostile.test.ts`, failed before that fix. `lantern deliver` passed seven silent gateways in 8.4 s.

That mend, `03e12f8`, held behind the floods of [C14](C14-empty-frames.md). But `lantern deliver` had the same second wait, and behind one of them only just succeeded. Its requests now [share the timeout](Z43-a-call-outlasts-its-timeout.md).
