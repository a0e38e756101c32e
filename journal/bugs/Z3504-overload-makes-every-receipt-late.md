# Z3504: In overload every receipt was late, and copies crowded them out

> 2027-01-10, `806db036`. Rank 2. **Partly fixed.**

**How it showed.** Four gateways on one core were offered twice what they carry. Wallets sent up to 420,000 copies a second, and 6% of payments were never confirmed.

**Cause.** The queue was served in order, however long it grew. After 5 s each wallet sent a copy to the next gateway, which checked its signature again.

**Fix.** [A gateway turns away what would only be late](../decisions/overload.md#overload). A copy that a sibling has checked is not checked again, and wallets put off copies while every gateway is busy.

**What is left.** Where validators are the limit, all of their capacity is timely. Where gateways' cores are, about 70% was, at three times the capacity, and a tenth of the payments still had no receipt a minute after the load. That is [Z700](Z700-overload-halves-goodput.md).
Whoever is refused [keeps its turn, and goes first after 15 s](../decisions/dips.md#whom-to-favour). Once over 15 s of work waits, the refused wait out the overload, which can exceed P5's 30 s.

**Tests.** `gateway-rules/tests/gateway/shedding.rs`, `a_copy_costs_no_signature_check_and_a_forgery_of_it_does`, and `while_every_gateway_is_busy…` in both SDKs.
