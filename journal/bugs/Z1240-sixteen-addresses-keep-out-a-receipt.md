# Z1240: Sixteen addresses keep a receipt out of every gate

> 2027-01-09, `619b9194`. Rank 3. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, in the simulator, playing one of [the four untried attacks](../incidents/attacking-the-gate.md#to-try-before-it-is-switched-on).

**How it showed.** As each turn began, sixteen strangers delivered a stock to every honest validator. A merchant's receipt from a contested payer was then answered `Busy` for all three turns that were played. That broke P7, and lost nothing.
It had a cheaper twin. All of a gateway's customers are one source, so one address could use up that gateway's share.

**The cause.** The allowance for deliveries was shared out by source. But addresses are free, and honest receipts come by the same gateways as the stock.

**The fix.** A receipt that the allowance cannot afford takes a place on a waiting list, under its payer's lane. Each turn calls places in the order of fair queueing, and keeps their room. Who brings a receipt, and how often, no longer matters.

These were turned down by reasoning. A smaller share only takes more addresses. A lot favours whoever asks most often. Oldest first fails, since a payer chooses its batch's date. A queue of the receipts themselves is filled by a few padded ones.

**What it cost.** Nothing with the gate off. With it on, a validator may let in 168 MiB of a stock in a turn, where it was 144. The list takes about 20 MB at most.

**Its tests.** `sixteen_addresses_keep_out_no_receipt` and `a_gateways_other_customers_keep_out_no_receipt_for_good`, in `seals.rs`. Both fail without the list.
