# Z1975: One stall ended `lantern roster status --until`

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model saw `a_validator_moves_as_the_guide_says…` fail once on an overloaded machine. Its logs show `no validator answered` about 13 s into `roster status --until 1`, though all four validators ran, and had opened the roster.

## The cause

A survey gives validators 30 s, but called each only once. A handshake has 5 s, and a silence of 4 s ends a connection. So one stall of the command could end all its calls. The logs do not say which limit struck.

## The fix

A call that fails is made up to four times, within those 30 s. So is the call by which `roster fetch` learns where a validator answers.

## What it cost

`roster fetch` takes 8 s, where it took 2, to pass over an address that drops packets, and 20 s for one that hangs. One that refuses costs no more.

## Tests

`a_survey_calls_again_if_its_connections_break` hangs up on each first call. Without the fix it fails with the same words. The repeat in `fetch` has no test of its own.
