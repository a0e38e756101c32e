# Z3414, Z3419: A form's answer did not say what was done

> 2027-01-09, `806db036`. **Fixed.**

## How it showed
- **Z3414.** A second click on "Approve and send" or "Resume now" said "Nothing was done", though the first had done it.
- **Z3419.** A form from a session that had ended, and cancelling an invoice that had just been paid, did nothing and said nothing.

## The cause
A browser shows only the second click's answer, and that found its basis changed. The other two were redirects with no message.

## The fix
A form whose basis has changed succeeds if the books already show what it asks for. We did not remember forms' keys: the first request may be dropped between its write and that note.
A refusal is drawn on the form's own page, and a refund's form comes back as it was sent, with the same key (of Z3420). The API had no twin: it answers a repeat with the record.

## What it cost
Nothing.

## Tests
Three in `crates/demo/tests/office.test.js`. Each failed on `806db036`.
