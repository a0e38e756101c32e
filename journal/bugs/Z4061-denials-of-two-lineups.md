# Z4061, Z4140: A false "not found"

> 2027-01-10, `286bb37a`. Rank 2. **Fixed.**

**Found by** models: Z4061 by [a reader of the code](../runs/reading-the-lineups-code.md), and Z4140 by a judge.

A gateway says `not_found` once a quorum has denied a slot's receipt. Each quorum has an honest voter of every receipt, so that is true, if each denial means "no vote of mine is in one". Two did not.

| Bug | The denial | The fix |
|---|---|---|
| Z4061, in version 2 | A process that a standby has replaced knows nothing of its successor's votes. Its denial was added to those of peers that had shut it out | `Request::Receipt` names a lineup. A validator denies only under one that it could sign under, and shows a receipt under any. A refused lookup starts again, under a new id, so no two lineups' denials add up |
| Z4140, during an upgrade | Release 0.2.0 says "not settled" of a slot whose votes may be split ([Z1701](Z1701-a-laggard-uses-up-an-openings-try.md)), and the gateway took that for an outright denial | A denial on wire 5 counts as "undecided" |

**What it costs.** 804 bytes for each question among 100, once a seat has left life 0. While over `f` validators run 0.2.0, a slot that was never used gets 503, and not 404. The pool takes either for a denial, so no payment waits.
We could have asked such a validator for its locks too. That is a second round trip, and code that only the upgrade needs.

**Tests.** `a_replaced_process_helps_to_deny_no_receipt`, `gateways_pay_and_look_up_across_the_switch` and `a_denial_on_wire_5_is_not_a_plain_one`. Only the trap that was expected to fail has been seen to fail without the fix.
