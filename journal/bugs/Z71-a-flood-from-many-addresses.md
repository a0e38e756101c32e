# Z71: A flood from very many addresses starves honest payments

> 2027-01-02, `41281c3`. **Open.** It was narrowed on 2027-01-08. This page argues that no fix is possible, but that has not been accepted as a proof of a limit.

## How it showed

[The list of promises](../../check/promises.md) marks it as W4 and W13. P5 and D41 have no condition, but the design gives its bound only for a load below capacity, and the page on security
called an attacker with many addresses a limit. An independent model found that neither was among the known issues.

## The cause

Transfers are free, and a gateway shares its queue by network address. Let more addresses each send one funded transfer than the validators can carry in 30 s. Some of those transfers must wait longer.
All the senders may be honest, since an attacker's do nothing that an honest one would not. So whichever a gateway serves last, P5 is broken for an honest sender in some run that it cannot tell from this one.

## The fix

None. Fees would make the flood cost money, but would not change that argument. A [token](../../docs/gateway.md#tokens-and-proxies) gives its holder room that others cannot take.
The argument covers only load that is really over capacity. [Cheaper ways to crowd others out](../../docs/security.md#crowding-out-other-callers), as with idle connections from many addresses, could be made dearer. Nobody tried that here.

The argument needs accounts that are all as idle as the honest one, and accounts cost a reserve. So a gateway now [serves the idlest first](../decisions/idle-accounts-first.md), with half of its window.
A flood that uses its accounts again, or uses fresh keys, no longer holds up an idle payer whose account the gateway knows. The page on security has the price of what is left.

## What it cost

In a crowd, new and busy accounts can wait twice as long as before. A gateway needs up to 28 MB, and about 100 bytes for each sender that queues.

## Tests

In `crates/gateway-rules/tests/gateway/draining.rs`, `a_flood_from_an_address_for_each_transfer_starves_no_honest_payment` is expected to fail. The same flood from ten addresses passes. `crowds.rs`, beside it, has the floods that are now withstood.

## The independent attack

An independent model read the argument and its test, and it holds: it only counts, and needs nothing of the queue's order. To serve the newest first would pass that test, and starve another sender just like it.
To prefer older or richer accounts would do the same, since the flood's may be as old and as rich. As it says, it covers neither a flood below capacity nor one of connections.

**What is left.** Transfers are free, so very many addresses can together offer more than the network carries. A gateway [serves idle accounts first](../../docs/gateway.md#crowds). But new or busy ones can wait without bound, and so can any behind [enough accounts that are as idle](../../docs/security.md#crowding-out-other-callers). For that, no fix is possible.

**What a user can do.** Get a token from a gateway's operator. Operators should list their gateways at validators.

U42, and what is left of J8, are cases of this.

A model that [read the proof](../runs/second-readings-of-0.4.0.md#four-proofs) refused it, but for the 30 s: to serve accounts in turn would give a longer bound.

## A narrower proof, which nobody has judged

**Claim.** Let the network certify at most `C` transfers a second, and let `t` be any bound on a wait. Take any history of an honest account with no token. Whoever has `A > C·t` accounts and addresses with such a history can make an honest payment wait longer than `t`, under any rule.

1. Each of the `A` sends one valid payment, at the same moment.
2. At most `C·t` are certified within `t`, so some account X waits longer.
3. Take the run in which X is honest, and the others are the attacker's. Every message is the same, so X waits as long.

Fees, deposits, ages and puzzles only change what such a history costs. A new account's history is empty, so for those it costs only a reserve each, which is kept.

**It proves a wait of `A / C`, and no more.** It does not excuse a longer wait behind fewer accounts that are used again and again. A gateway shares by address, and so gives an honest client a turn in each round of the flood's addresses, but not of its accounts.
So "very many accounts and addresses" is a limit. A flood from many addresses with few accounts, below that count, is not shown to be one, and nor is a flood of connections.

**A later reader,** which is a model, accepted the count, for floods beyond 4.5 million accounts at once. Cheaper floods, and waits without bound, stay open.
