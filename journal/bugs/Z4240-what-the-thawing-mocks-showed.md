# Z4240, Z4241: What the SDKs' mocks showed once they thawed

> 2027-01-10, `286bb37a`. Rank 2. **Fixed.**

**Found by** a model, which made the mock networks thaw, as every real one does. The clients' branches for networks that do not thaw were deleted at the same time, so no test can run on those again.

## In the product

**Z4240. TypeScript sent a timed-out payment without asking its shop.** A late payment makes the wallet look at the gateways, and a gateway may then show that very payment as locked.
From then on the wallet took it for "what the network has shown", which any call finishes. So even `refresh` sent it, to an invoice that had closed, and the browser wallet no longer said that it had timed out. Only a network that thaws makes that look, so the tests of F17 never met it.
Now only another copy's transfer is finished that way. The wallet's own keeps its terms, and validators finish what they have really locked. Rust already did so.

**Z4241. TypeScript waited out its whole timeout once every gateway had refused for good.** It waited for the rules of thawing, though nothing was contested. It now looks and reads once, as Rust does, and waits only if that shows a rival or an opening.

**Tests.** The eight of F17 in `sdk/typescript/test/given-up.test.ts`, and six in the browser, failed until both were fixed.

## In the tests

With the branches gone, four of Rust's 193 failed and one hung. None was a fault of the Rust wallet.

| Test | Why it failed |
|---|---|
| `a_gateway_cannot_keep_a_run_to_itself_by_dripping_receipts` | The dripping gateway gave receipts and settled nothing, so the honest one lacked their predecessors |
| `a_payouts_rows_go_together_…` | The mock judged a transfer that its gateway had not passed on |
| `a_payment_that_a_validator_has_locked_…`, and its twin in TypeScript | They counted only reads that name no lane |
| `a_payment_that_races_its_call_off_…` | F32 now ends as `held`, and not as `Contested` |
| `a_network_that_cannot_thaw_gets_no_opening` | It tested a deleted branch |
