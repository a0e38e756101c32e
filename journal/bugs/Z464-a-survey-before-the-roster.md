# Z464: A treasury that knows of no roster surveys the wrong lane

> 2027-01-08, `d24f36f9`. **Fixed.** Found and mended by reading. [Its test](U65-guards-with-no-test.md) passes without the fix too.

This needs a network that a roster switched to thawing, a treasury that has thawed, and a start without `rosters.json`.

## What goes wrong

`Merchant::locked` asks for locks before it reads. Until the client knows that the network thaws, it is shown only the oldest lane's, and that is a closed one if any still holds money.
The read then shows the thaw, but the survey ends without the highest lane's locks. Another task's read may come first, so it is a race.

If the books and the send log have both forgotten a transfer that is locked there, its payout can then be cancelled, and still be paid.
The service does not sign it again: it looks for locks once more before it proves its slot.

## What does not

`treasury::run` may also send its outbox before the survey, into a closed lane. Those are the same bytes, and a payout is signed again only once its transfer has lost its slot or can never be funded.
So that pays nothing twice. At worst it deadlocks with a transfer that was signed elsewhere, and the money stays held.

## The fix

`locked` notes `thaws()` before it asks, and begins again if that has changed after its read. `run` still waits for the survey only once it knows that the network thaws.
