# Z640: Validators that held too many votes dropped each other's roll calls

> 2027-01-08, `995ceb6b`. **Fixed.**

## How it showed

With 8,192 messages held, a validator dropped every request of its peers. Only the end of its roll call could make room. So if the anchors of over `f` were down under load, and then restarted, payments stopped until validators were restarted. It was found by [an attack on key handover](../incidents/attacking-key-handover.md), but needs none.

## The fix

During a roll call, the questions that are answered at once are never dropped. A relayed one still is.

## Tests

`roll_calls_end_though_each_validator_holds_all_the_votes_that_it_can`.
