# Z632: A retired key's consent let a replaced process vote twice

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

A validator's disk and row went back to before a handover, since which a standby had voted. A retired key had never heard of that standby, and completed the liar's consent. The process then learnt of the new committee, and voted for a rival there. An enrolment could rest on a retired key in the same way.

## The fix

With an anchor, each new committee needs a roll call, and `n - f - 1` keepers. The cost: every anchored validator holds its votes for a round trip at each change of keys, or until newcomers have inherited if liars are silent. That has not been timed.

## Tests

`a_retired_keys_consent_lets_no_replaced_process_vote`, `an_enrolment_must_be_kept_in_each_committee_in_which_it_votes`.
