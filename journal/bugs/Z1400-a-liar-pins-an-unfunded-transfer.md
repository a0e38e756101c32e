# Z1400: One liar made an unfunded transfer keep its slot for good

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. One validator of four voted for everything, and was quick. An unfunded transfer was `pending` at every try, and any other for its slot got `conflict` for good.

## The cause

Only a quorum of refusals with no vote in favour freed a slot, and a run was judged at its first quorum of replies.

## The fix

A quorum of refusals is enough, whatever the rest say. A sender's last try waits up to a second for the votes that could make one. Earlier tries do not, so a payment that only overtook its money is no slower.

## What it cost

That second. The vote in favour may be an honest validator's that has been ahead of a quorum for 3 s. It then holds a lock on a transfer whose slot is freed, as one that was silent always could.

## Tests

`a_liar_that_votes_for_an_unfunded_transfer_does_not_make_it_keep_its_slot` in `gateway-rules/tests/gateway/rivals.rs`.
