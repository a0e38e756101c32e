# Z631: A newcomer voted without knowing its peers' enrolments

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

A handover was excused from hearing tenures. So the only honest record of an enrolment could retire, and nobody would bar an old key file. A peer that took the newcomer for a stranger also counted, as an older build.

## The fix

It must first be shown the tenures of `2f + 1` of one committee. Nobody is excused once keys have changed.

## Tests

`a_newcomer_votes_only_once_it_knows_of_the_enrolments_that_its_predecessor_kept`, `a_peer_that_does_not_know_a_newcomer_is_not_excused_as_an_older_build`.
