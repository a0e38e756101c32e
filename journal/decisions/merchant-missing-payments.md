# When may an invoice expire?

> 2027-01-01, `4443fe1`. **Partly holds.** Its first rule, which let invoices expire while money was missing, was wrong: read on to the second.
> Refunds are now signed by [the treasury](treasury.md), and missing receipts come from [an indexer](indexer-following.md).

A gateway cannot forge a payment, but it can leave one out. The service can also be down past a deadline.
Either way, a timer would tell a customer who paid in time that the invoice has expired. BTCPay's users
report late, partial and excess payments again and again, so we wanted the rule to be exact.

| Option | Why not, or why |
|---|---|
| Validators enforce the deadline | A half-signed transfer could become impossible to finish, and freeze its account. |
| Expire by our clock, and let a payment reopen the invoice | The shop has restocked by then. A status that can change back cannot be acted on. |
| Expire once the feed has caught up | Only the gateway says that it has. |
| **Expire after a quorum read** | A read that began past the deadline proves the total credited by then. When the books reach it, nothing is outstanding. |

The same comparison catches a feed that withholds. If the books stand still for 2 s below the quorum's sum, a
search replays the other gateways from their oldest entry, beside the live feed. After 12 s more the money is
reported as missing, and invoices expire again: one lost receipt must not keep every invoice open for ever.
The test gives the receipt only to the gateway that the service does not follow, and restarts it after the
deadline. The invoice ends paid, with no other event.

These were reasoned, not measured. Two limits remain, and the guide states both.

- Sums cannot say *which* payment is missing, and later payments can cover for one. We looked at counting only
  batches issued before the read ended. Clocks may differ by 2 s, so a busy shop would still have 2 s of
  takings as slack. It was not worth an index.
- "In time" is the batch's time of issue, which the payer's gateway chooses. Using our own clock would make
  every payment during our outage late. So a payer can backdate, but only until the invoice has expired.

We also weighed taking the opening balance from a read at first start. The feed then replays older payments
on top of it, and that surplus would hide real losses. So it is a setting, and zero for a new wallet.

## The rule was wrong: holding invoices

Outside testing stopped the service for longer than feeds are kept. An invoice that had been paid in time expired,
and its page said "check out again", while the service knew that exactly that sum was missing. We had let invoices
expire once money was reported missing, for fear of keeping all of them open. Writing the test showed three more ways
to the same false answer, each seen to fail first (`tests/service/missing.rs`):

- One new payment after the read covered for the lost one, so a shop with any trade never noticed at all.
- A late payment expired its invoice at once. A stranger's late dust, read before the payer's payment, did that.
- An opening balance that overlapped the feed left a surplus, which hid a later loss of that size.

| Option | Why not, or why |
|---|---|
| Expire nothing while anything is missing | One lost receipt holds every later invoice too. And with any trade, "missing" reads zero. |
| Expire only when the books *before* a read equal it, which proves them whole | Exact, but a shop that is paid without a pause never gets that proof, and nothing would ever expire. |
| Let a receipt turn an expired invoice into a paid one | The payer's gateway chooses the time, so anyone could revive any invoice. |
| **Demand that proof only after a sign of loss, and only for invoices that the loss could have paid** | The signs are a shortfall, or a gap that the feed admits. A false gap only delays expiry. |

The full remedy is lasting history, from which the service could fetch the receipt itself.

The opening balance now comes from a quorum read in `init`. The surplus that we had feared is measured, not avoided:
the books can never truly exceed a later read, so any excess is overlap, and is taken off the opening balance.

## Refunds that were promised and not sent

A refund counted as `refunded` when it was asked for, so the page said "Refunded" over an empty account. It now counts
as `refunding` until it is confirmed. Cancelling must exclude signing. A "signing" status in the books would refuse a
cancellation for the whole of a network outage, so both take one lock instead, and cancelling asks the wallet too.

Looking for siblings, we deleted the wallet's outbox while a refund was in flight, as a restore from the phrase would.
The refund was paid twice. The books now note its slot before it is sent.

## Who can grow what

| What | Who | Bound |
|---|---|---|
| Connections, bodies, answers and checkout streams | anyone | The gateway's HTTP server, which evicts. Before, silent connections used up the open files for good. |
| The table of watched invoices | anyone with a checkout link | One entry for each request under way. Its own first-come limit is gone. |
| Waiting for the database | anyone | Half of the connections that read. Reasoned, not measured. |
| Receipts and webhooks | anyone who pays | Dust gets neither. A receipt can hold a whole run, of 229 KB, for one unit. |
| Rows of payments | anyone who pays | **None.** A row costs its sender one unit. Without it, a payment could count twice. |
| Invoices, refunds and the queue of orders | the shop | Its key. The queue holds 8,192. |

## Bugs between correct parts

After a part payment, the checkout page shows a link for the rest. `lantern pay` keyed each link by its
reference, so that nobody pays an order twice, and refused the rest as "a different payment". Only the browser
test, which scans the QR code from its pixels and pays it, had both halves. The key now includes the amount.
A rest that exactly equals the first part still looks like a repeat, and needs `--key`.

The same test later failed with the code unchanged, and then in 6 of 12 runs made side by side. It presses
"Get test funds" and then "Pay" at once. When the payment's balance read beat the faucet, the wallet said
"not enough" beside a balance of 100.00. A quick person would see the same, so the test stayed as it was, and
the wallet's "Pay" now waits for funds that are on their way.
