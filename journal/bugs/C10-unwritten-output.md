# C10: A result that could not be written exits with 0

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
`wallet phrase`, `receipt` and `watch` exited with 0 on a full disk, having written nothing.

## The cause
Every error in printing was ignored, so that a closed pipe could not stop a payment half way.

## The fix
The first error is remembered, and the command exits with 3 once its work is done. `watch` stops at once. A closed pipe is still no error. `pay --receipt` also exits with 3 if it cannot save the file.

## What it cost
Nothing.

## Tests
`a_result_that_could_not_be_written_is_not_a_success`, in `cli/tests/candour.rs`. Outside testing's case failed before the fix, and passed after it.

## The independent attack
`balance`, `history`, `receipt`, `finish`, `prune` and a repeated `pay` each exited with 3 when their output was `/dev/full`.
