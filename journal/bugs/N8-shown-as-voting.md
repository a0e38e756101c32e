# N8: A validator with a hung or spent disk is shown as voting

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, a validator whose syncs hung said `ok` and `voting`, and `lantern status` showed a failure to spare. One with a spent budget was shown as voting by `status --direct`.

## The cause

Health watched only the rules' tick, and a status had no way to say that batches are refused.

## The fix

After ten seconds in one sync, `/health` and `/ready` fail, the metric `voting` is 0, and requests for its status get no answer. A validator with no room gives its phase as `full`. Gateways still read from it, and do not count it as voting.

## What it cost

A new phase, in version 4 of the wire and in `/v1/status`.

## Tests

`a_validator_whose_disk_hangs_does_not_say_that_it_votes`, `status_does_not_count_a_validator_that_has_no_room_to_vote`.

## The independent attack

With each half taken out, its test fails. The test of a hung disk allowed 90 s, and again allows 20.
