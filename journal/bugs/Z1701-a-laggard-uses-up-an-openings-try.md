# Z1701: A lagging validator uses up an opening's first try, so reads and lookups miss it

> 2027-01-09, `d4ce3c25`. Rank 2. **Partly fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. An owner got a receipt for an opening from three validators, and crashed. One of them went dark, and the fourth lacked the account's funds for 70 s. After it caught up, reads missed the opening and lookups said `not_found` for 59 s.

## The cause

[The first try](Z1016-after-an-outage-reads-miss-a.md) ends once a quorum has voted, for or against. The laggard's refusal made that quorum. Later tries back off to ten minutes, and nothing brought them forward.

## The fix

A read or a lookup that meets an opening against which nothing is known brings its next try forward, to a second after its last.

**What is left.** That read does not wait for the try: it sets its flag `undecided`, and the lookup says `not_found`. So do all while the voter lags. To keep the first try open would stop an account's reads for good if its opening can never settle. A fresh wait for each read was not built either: if the other validators refuse to lock an opening, it is tried only when its holder collects, which in a large committee is rarer than a read may last.

## What it cost

An opening that is stuck is tried once a second while someone asks about it, within the cap for frozen accounts, which it shares with their first tries.

## Tests

In `sim/tests/traps/lanes/outages.rs`, `a_read_or_a_lookup_ends_the_backoff_of_an_opening` passes, and `the_first_read_after_a_voter_has_caught_up…` is expected to fail.
