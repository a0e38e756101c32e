# Z630: A predecessor could end its successor's handover with empty reports

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

A relayed message named only its addressee's seat. A newcomer's ids are consecutive, and its predecessor sees one. So that could ask honest peers, under the newcomer's ids, for reports with no fence and no locks, and pass their signed answers on. The newcomer voted though none of its own questions had arrived. With no lock of its seat, it could have helped to spend twice.

## The fix

The signature also covers the addressee's key, unless that is a founder's. A newcomer opens no relayed message while it counts the committee before its own. An answer that has waited through an opening is dropped.

## Tests

`answers_that_were_relayed_to_a_predecessor_end_no_handover`, `an_answer_that_waits_through_an_opening_is_not_addressed_to_the_newcomer`.
