# Z702: Under attack at full size, reads take over 20 s

> 2027-01-08, `91427587`. **Open.**

## How it showed

In [runs 6 and 7](../runs/a-machine-for-each-validator.md#every-run), 33 of 100 validators attacked. With 6,000 hostile senders a second, reads had a p99 of 19.9 s, and the slowest took 28.7. At 300,000 transfers a second with none, those were 24.9 and 28.6 s.
The checker found every answer fresh, and payments had a p99 of 0.7 and 1.7 s. `8cf3c353` had [8.5 s](../runs/figures-on-fifty-machines.md#with-hostile-senders-on-older-code) with hostile senders, in a run half as long on other machines.

## The cause

It is not known. Reads wait for abandoned transfers, whose p99 was 10 s in both. One honest validator, which shared its machine with an attacker, was the last voter for 85% of the slowest tenth of payments.
It may serve peers and reads late. We did not look at whether the wait grows with the run.

## The fix

There is none.

## What it cost

Nothing was changed.

## Tests

**It has no test.** It showed in `scripts/many-machines` with `--set-up hostile`, and with `--set-up peak-attacked --rate 300000`.
