# Y23: A bucket's key that ended in a line break copied nothing

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The validator started, and later logged "failed to parse header value".

## The cause

The variable went into a header as it was.

## The fix

Both keys are trimmed. A control character within one stops the start, and the message names the variable.

## What it cost

Nothing.

## Tests

`a_key_may_end_in_a_line_break_and_one_within_it_is_named`.
