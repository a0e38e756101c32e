# Screening in the merchant service

> 2027-01-10, `4a23b96b`. **Partly holds.** Deposits and payouts now have [states](states-of-deposits.md).

A model that tried to take an exchange live found no way to check a payout's recipient, or a deposit's sender, before the money moved or was credited. Nothing here was timed.

| A payout that is not allowed | Why not |
|---|---|
| Gets an error, and is not stored | Two copies of one request could get a no and a yes. The caller gives the money back on the first. And `refund_late` makes no request. |
| Waits for a second key | That is no refusal: any key with `approve` overrules it. |
| **Is stored, and [called off](call-offs.md)** | Taken. The refusal is final, outlasts any restore, and comes by the event on which callers already give money back. |

The screen is asked after the write, so a slow one holds no lock and fails no request. A payout waits as `unsigned` with a problem, as one does whose recipient is yet to be read. The one function that saves a payout sets that, so a refund, an approval and a resolved doubt cannot pass it by.

A deposit waits as an unmatched payment, which its link then claims. That path, and its marks in the send log, existed for links that a restore had lost. To put off only the event was rejected, since the guide also polls `/v1/payments?customer=`.

**A wrong guess.** A request for a link claims its unmatched payments, and so would have credited every deposit that was waiting. With a screen, it now leaves those of an older link alone, and holds those of a new one.

**What it costs.** Up to 100 ms, the screen's own time and one more write, for each page of 1,000. A screen that hangs holds up the rest of its page for 15 s for each 128.

**What is not screened.** Payments of invoices, withdrawals that a shop sends back, sweeps, and payouts that were already due when the screen was set. The dashboard has no button for a release.
