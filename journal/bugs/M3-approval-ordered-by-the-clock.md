# M3: A clock that is ahead lets a payout be paid twice

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A payout with its own reference was approved again after a restore, by an instance whose clock was ahead, and was sent twice.

## The cause
Whether the approver knew of the discovered transfer was judged by comparing two clocks.

## The fix
Only `resolve` clears a payout of a transfer that looks the same, and it stores the slot below which it did so, in `resolved_below`. Approvals are refused while the books are learning.

## What it cost
A payout that was resolved and not yet signed at the upgrade must be resolved again.

## Tests
In `crates/merchant/tests/service/amnesia.rs`: `no_approval_pays_a_forgotten_payout_again_whatever_its_clock_said`.

## The independent attack
A second instance resolved a payout, as paid and as not paid. Two older backups were then restored, with the instances started in either order. Nothing more was sent, and the statement added up, on both databases.
