# Z4221: A payment that settles between a read and its list is in neither

> 2027-01-10, `286bb37a`. Rank 3. **Partly fixed.**

**Found by** a model, by reading, while it mended [U15](U15-blocked-payment-expires-its-invoice.md).

**How it showed.** A read skips a contested payment. Its payer then delivers the receipt, so the list that follows is empty. If no feed shows it in time, the invoice expired.

**Fix.** The protocol's page says to read again after listing, and the service did not. After a flagged read it now judges only the invoices that were overdue one round earlier, and by both rounds' lists. That costs a round, of two seconds, and only while reads are flagged.

**What is left,** by argument only. The payer delivers its receipt to one honest voter, which is cut off from its peers through both rounds. A gateway takes its lists from that one, and its reads from others, and every gateway hides the payment.
To end it, a validator would hold its list until a quorum had followed its feed. It cannot tell that today, since a poll says how far a peer has listed, and not how far it has fetched.

Since `6b8a55a2`, `refund_late`'s check of a cancellation makes both rounds too. For the rest we weighed two more cures, and built neither:

- **The later read's witnesses must have signed the list.** That is too little. The cut-off voter can be a witness, and the median then drops its figure.
- **A quorum must each have listed, and later shown nothing lacking.** That is safe. But gateways give only the first quorum's answers to a read, so one quick liar could keep every invoice from expiring. It needs reads that give every validator's answer.

A later attempt looked for a cure in the shop alone, and found none. Its two histories give the shop the same signed answers, if it goes by the median: in one the third witness has settled the payment, and in the other it lies about its sum.
So whatever holds the invoice in the first lets one liar hold it in the second, for as long as gateways put that liar among the first quorum. Validators' places do not help, since they are given only for slots that the shop can name.
The cure must be in the protocol: a list could end in a barrier that the next read must follow.

**Test.** `a_payment_that_settles_between_a_read_and_its_list_is_not_passed_over`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs). The next two are for what is left, which is expected to fail, and for a cancellation.
