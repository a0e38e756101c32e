# Z3601: A stranger spoils checkpoints, with no liar

> 2027-01-10, `806db036`. Rank 2. **Fixed.** 0.2.0 has it.

**Found by** a model, in the simulator, as it studied [L2](L2-spoiled-turns.md).

**How it showed.** A stranger has fresh transfers certified without the next proposer, and gives that one a receipt for each. In the simulator, 6,144 receipts lost every turn among four slow validators.
On four real validators of 0.2.0, 300 ms apart, 4,000 to 12,000 receipts lost two turns of five. Two runs with other sizes lost none. The machine was shared.

**Cause.** A feed listed a receipt by its hash alone. Signers had finished those transfers, and still had to fetch every receipt before they could begin on the cut.

**Fix.** A feed lists a receipt with its last slot, and deliveries are metered. See [small proofs](../decisions/small-proofs.md).

**Tests.** `a_strangers_receipts_stop_no_checkpoints` in `sim/tests/stocks/bursts.rs`, which failed before, and the lab's scenario `burst`.
