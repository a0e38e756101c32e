# Z30: One answer about a frozen account was copied for all who waited

> 2027-01-02, `18d5b55`. **Fixed.**

## How it showed

One address froze its own account with 4,000 locks, and asked about it on 3,000 connections. Within 5 s a gateway with default settings held over 2,000 MiB.

## The cause

[J8's fix](J8-questions-about-a-frozen-account.md) lets one answer serve all who waited for it. Each got a copy of 640 KB, and then its JSON, before any was charged.

## The fix

They share one copy. Its JSON is made as [a long receipt's](G8-asking-for-a-padded-receipt.md) is, once there is room.

## What it cost

With no room, a look at an account of over about 140 locks gets 429.

## Tests

`many_questions_about_a_frozen_account_take_no_more_than_their_budget`, in `cli/tests/gateway/exhaustion.rs`, was stopped at 2,029 and 2,231 MiB before the fix. It now peaks at about 200.

## The independent attack

It held. Asked on 3,000 connections again and again for three minutes, a gateway [held at most 156 MiB](../runs/attacking-a-gateway.md).
