# J9: A liar had a slow read released with the quick ones, and all of them failed

> 2027-01-02, `41281c3`. **Fixed,** by [barriers and results in part](../decisions/reads-under-attack.md#each-query-by-itself). They replaced all that this page describes, and its open test passes.

## How it showed

One honest validator waited for the attacker's account, and a liar said that it waited for nothing. All 20 reads of another account failed.

## The cause

Queries that a slow read released all went into one new read, which was as slow.

## The fix

Released queries wait up to 400 ms for every validator's hint. They then share a read only if the same validators wait for them. No honest validator waits for a quick one, so it never shares with a slow one whose validator has said so. Clients with the fewest go first.

Liars can sort quick queries into more reads than can start. But they cannot hold up a read that has only quick ones. So if such a read is slow again, its accounts and clients are *culprits* for up to a minute.
Twice a second, the released queries of all others are also tried together.

**What is left.** An attacker that brings a new address and a new slow account several times a second is never known in time, and holds up each of those reads. Only the sorted reads then get through.

**To find the liars was built, and not kept.** The gateway doubted any validator that had said that it waited for a query which then proved quick, and began afresh once it doubted over `f`.
The reads that are tried together took only queries for which none but the doubted waited. The open test then passed, and so did the other 55 in `starving.rs` and `asking.rs`.
But an attacker can have an honest validator doubted, by letting a slow account become quick just after its hint. Among 31 validators, with ten liars, so many of 500 quick reads failed:

| The attack | Now | With that change |
|---|---|---|
| The open test's | 408 | 0 |
| With locks at five honest validators by turns | 412 | 0 |
| As the first, but every seventh slow account becomes quick | 411 | 0 |
| The same, and only eight of the liars split the queries | 371 | **388** |

In the last, the doubted need never be over `f`, so the honest one stays among them. The change would pass the test and leave the attack open.

The cure is for a validator to sign a barrier for just the queries that are ready. That changes the protocol, and the argument that a read is fresh, and has not been tried. What is left fails reads, and gives no wrong answer.

## What it cost

A released read may start 400 ms later. While liars split them, two more reads start each second. An honest hint that takes over 400 ms is not counted.

## Tests

`a_liar_cannot_have_a_slow_query_released_with_the_quick_ones`, in `gateway-rules/tests/gateway/starving.rs`, failed with the fix taken out.

## The independent attack

Ten liars of 31 each said that they waited for a random half of the queries, so that nearly every quick query needed a read of its own. At 50 reads a second, 292 of 1,000 failed. At 25 a second none did.
The culprits came of that. `liars_cannot_give_each_quick_query_a_read_of_its_own` now passes, and so does the same with a client for each query.
`liars_fail_no_quick_read_though_every_slow_query_has_a_new_address_and_account` shows what is left, and is expected to fail. Nobody else has attacked that last change.
