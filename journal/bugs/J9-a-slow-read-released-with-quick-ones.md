# J9: A liar had a slow read released with the quick ones, and all of them failed

> 2027-01-02, `f95fbcd`. **Partly fixed.**

## How it showed

One honest validator waited for the attacker's account, and a liar said that it waited for nothing. All 20 reads of another account failed.

## The cause

Queries that a slow read released all went into one new read, which was as slow.

## The fix

Released queries wait up to 400 ms for every validator's hint. They then share a read only if the same validators wait for them. No honest validator waits for a quick one, so it never shares with a slow one whose validator has said so. Clients with the fewest go first.

## What it cost

A released read may start 400 ms later. Liars can split quick queries into many reads, which start one batch interval apart. An honest hint that takes over 400 ms is not counted.

## Tests

`a_liar_cannot_have_a_slow_query_released_with_the_quick_ones`, in `core/tests/gateway/starving.rs`, failed with the fix taken out.

## The independent attack

Ten liars of 31 each said that they waited for a random half of the queries, so that nearly every quick query needed a read of its own. At 50 reads a second, 292 of 1,000 failed. At 25 a second none did.
`liars_cannot_give_each_quick_query_a_read_of_its_own` shows it, and is expected to fail.

No mend was built. Hints alone cannot tell an honest validator that waits from a liar, so to merge such queries lets a slow one back in. To merge only those of light clients would be undone by about a dozen addresses, since that is how many slow reads are open at once.
