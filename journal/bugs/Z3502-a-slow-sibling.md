# Z3502: A slow gateway held up its share of every sibling's senders

> 2027-01-10, `806db036`. Rank 2. **Fixed.** Only virtual time shows that. Real processes at 6,000 a second show [no harm, and no certain gain](../decisions/overload.md#a-starved-gateway-at-a-rate-that-is-carried). On a swamped machine the slow gateway's own wallets [did worse](../decisions/overload.md#real-processes) before a last change, and that was not run again.

**How it showed.** [At full size](../runs/full-size-0.2.0.md), some payments waited over 30 s in a backlog.

**Cause.** While any sibling had a backlog, a hash gave every sender a home, however slow that was.

**Fix.** [Only copies are passed](../decisions/overload.md#siblings), to the gateway that had the transfer first, and not while there is room to send them.

**Cost.** Up to 80 MB in a backlog. Siblings on 0.2.0 do not say what they hold, so during an upgrade copies can be voted on twice. A slow gateway's own wallets are no longer served by its siblings, until they move.

**Tests.** In `gateway-rules/tests/gateway/siblings.rs`, `a_slow_sibling_holds_up_nobody_elses_senders` and `copies_that_flee_a_slow_sibling_are_not_passed_back_to_it` fail with hashed homes.
