# Z1003: A pause of one second at an archive turns a receipt into a final `receipt_expired`

> 2027-01-09, `619b9194`. Rank 2. **Partly fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Three validators had pruned a receipt, and an archive had it. While the archive was paused for a second, or restarted, a lookup gave a final 410.

## The cause

A quorum of denials ended the lookup, after 100 ms for the rest. A transfer that was sent again got the same answer.

## The fix

While a validator that was heard in the last minute has not answered, a client waits up to 5 s for it, and then gets `unavailable`, or `pending` for a transfer. A liar could keep that up, so each slot gets one such minute in an hour. At first a transfer waited as long, and three of the simulator's seeds broke P5. It now waits 10 s. The pool does not wait, since it needs to know only that the slot is settled.

**What is left.** An archive that has been silent for over a minute, or since the gateway started, is taken for dark, and the answer is 410. A transfer that is sent again gets that after 10 s. A gateway cannot tell the two apart. If it waited for all, one dark validator would leave every such transfer pending for ever.

## What it cost

For a minute after a validator falls silent, or beside a liar that ignores lookups, `receipt_expired` comes up to a minute late. The slots take up to 6 MB.

## Tests

`gateway-rules/tests/gateway/lookups.rs`, in which `an_archive_that_is_long_away…` is expected to fail.
