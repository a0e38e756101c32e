# Z3403, Z3407, Z3408: A press did something else, and a reload forgot a verdict

> 2027-01-09, `806db036`. **Fixed.**

## How it showed
- **Z3403.** A second tap on Keep trying cancelled the payment.
- **Z3407.** After a reload with no gateway, a cancelled payment "may have been made".
- **Z3408.** In a tab that a checkout had opened, Done closed the tab after any later payment too.

## The cause
- Cancel moved to where Keep trying had been. Only buttons that pay had to be on show for a second first.
- That no other transfer paid the order is known from a quorum read, which the SDK keeps only in memory.
- `from=checkout` stayed in the tab's address.

## The fix
- Every button that decides about money has that wait (`unhurried`). Keep trying has it too, since a screen also changes by itself.
- The page stores that verdict once it has it.
- The mark is taken out of the address, and kept with the one link that it came with.

## What it cost
Cancel works a second later.

## Tests
One each in `sdk/typescript/test/browser-requests.test.ts`. Each failed on `806db036`.
