# Z115: A payout that was asked of a copy of the service is paid by the original

> 2027-01-02, `e8c6eb9`. **Fixed.**

## How it showed
A real service's folder was copied on the same machine, as to rehearse a restore. The copy halted, and was asked for a payout. The original was then started and resumed, and paid it.

## The cause
A tail was named after its instance, which a copy shares. The original took the copy's entries for ones that it had lost.

## The fix
A tail's name also stands for the account and the log's folder (`witness.rs`). The two still share a witness, so the original halts as for an old disk. The guide now says to rehearse elsewhere.

## What it cost
A log that is restored into another folder gets nothing from the tail. It halts, and says what it may have forgotten.

## Tests
In `crates/merchant/tests/service/machines.rs`, `what_a_copy_of_the_service_was_asked_is_not_brought_back` sent the copy's payout with the fix taken out. The real case was run before and after the fix.

## The independent attack
It was attacked only by reading. A copy's start puts its own folder in the shared witness, so the original cannot take its tail for complete by the copy's mark. It was found by the attack on [the tail](Z50-snapshot-of-the-whole-machine.md).
