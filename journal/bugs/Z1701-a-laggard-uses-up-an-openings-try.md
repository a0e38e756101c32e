# Z1701: A lagging validator uses up an opening's first try, so reads and lookups miss it

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. An owner got a receipt for an opening from three validators, and crashed. One of them went dark, and the fourth lacked the account's funds for 70 s. After it caught up, reads missed the opening and lookups said `not_found` for 59 s.

## The cause

[The first try](Z1016-after-an-outage-reads-miss-a.md) ends once a quorum has voted, for or against. The laggard's refusal made that quorum. Later tries back off to ten minutes, and nothing brought them forward.

## The fix

A read or a lookup that meets an opening against which nothing is known brings its next try forward, to a second after its last. It waits up to 2 s for that try, unless such a wait ended in the last 2 s. At first it waited only if the last try was old, and the tester's script still showed a miss.

That left `not_found` while the voter still lagged: a timer turned "not known" into "no". [A lookup is now denied by locks alone](../decisions/undecided-lookups.md), and gets 503 in that case.
A read may still pass over the opening meanwhile, and then says so by its flag `undecided`.

## What it cost

An opening that is stuck is tried once a second while someone asks about it, within the cap for frozen accounts. Its account's reads and lookups take up to 2 s.

## Tests

`sim/tests/traps/lanes/outages.rs`, in which `a_certified_openings_receipt_is_not_denied_while_a_voter_lags` was expected to fail.
