# KN10: While 33 keys changed at full size, p99 was 21 s

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing. Another, as a developer, showed it among 16, where the worst ten seconds had a p99 of up to 6.8 s.

**The cause.** Gateways counted on the votes of newcomers that were still catching up. So beside a bare quorum, refused runs waited for seconds, and late batches went to every newcomer again. The closing of the committee costs under a second.

**The fix.** A round leaves such validators out. [The decision's page](../decisions/paying-beside-newcomers.md) has the measurements, and the cost.

**At full size,** in [one run](../runs/full-size-0.4.0.md), no second's p99 passed 713 ms from the change on, and all 33 new keys voted. That this was the old run's cause is an inference. There each successor also shared a machine with a voter, and [a dip was treated as an overload](Z5500-a-dip-is-treated-as-an-overload.md).

**Tests.** `refused_runs_do_not_wait_for_a_newcomers_vote` and `a_newcomer_gets_no_batch_or_certificate_until_it_votes`, in `gateway-rules/tests/gateway/keys.rs`.
