# A wallet that thaws, and calls payments off

> 2027-01-08, `32e480fd`. **Holds.**

## The problem

In a user study, a phone and a laptop that paid at the same moment through their nearest gateways froze 10 accounts of 10. Payments of 1.00 and 2.00 stranded 860.37.
A restored wallet could do the same ([K4](../bugs/K4-a-restore-signs-a-rival.md), [Z186](../bugs/Z186-a-lock-that-one-validator-holds.md)). And a payment that timed out at a till went out with the next one, after its payer had paid cash.

Validators can now open a lane. This page is about when a wallet should, and at what base. The rules are in [`wallet-rules`](../../crates/wallet-rules/src/lib.rs), and [the guide](../../docs/wallets.md#two-devices-and-thawing) says what users see.

## The options

These were weighed by argument, and not built, unless a number is given.

| Question | Chosen | Lost, and why |
|---|---|---|
| When to open | After a contest, or when the user asks | After every restore: that costs a reserve each time, and the opening can deadlock another device's only payment. |
| What shows a contest | Two of the owner's signatures, a failed try to finish one, and an undecided read | A gateway's proof alone. A gateway that kept an old transfer could then make a wallet hold it, though no validator had locked it. |
| What the base covers | Only what the network shows | The wallet's whole queue too. Two devices would then sign different openings, and a payout of 4,096 rows would be held for one contested slot. The price is a second try if a lock was not shown. |
| Queued payments in a closed lane | Never sent again. A refund takes their slot | Sending them once the contest ends. The user may have paid them again by then. |
| Reading a closed row | A row that `f + 1` witnesses give alike | Medians. While a held payment settles, a liar can pair the later balance with the earlier sequence. The payment would look void, its id would be freed, and it would be paid twice. |
| Where openings and refunds are stored | In a table of known transfers, beside rivals | In the send queue, which has one row for each slot. A refund and a call-off share a slot with a payment. |
| The error for a held payment | `Pending` | A new error. A program that was written before lanes would take that for a failure, and pay again. |
| Calling off a payment of which no byte left | Fill its slot, as for any other | Deleting it. To know that nothing left takes one more sync of the disk before every send. |
| Paying a frozen account | Refuse where it cannot thaw, and warn where it can | Always refusing: its owner's next payment thaws it. |

## What was measured

`lantern-lab bench --wallets 10000 --two-devices R`, at `999f0990`. These are debug builds, with everything on four cores of a machine whose load average was over 60, so the times are rough.
In every run the checker found nothing, no owner stayed frozen, and none left more behind than the larger rival and a reserve.

| Validators | Other payments a second | R | Owners that opened a lane | `thaw_ms` p99 | Others' p99, ms | The same with no two devices |
|---|---|---|---|---|---|---|
| 4, one dark | 300 | 20 | 83 of 300 | 5,833 | 15.9 | 13.2 |
| 4, one dark | 300 | 20 | 95 of 300 | 6,029 | 49.7 | 41.5 |
| 7, two worst | 100 | 20 | 92 of 200 | 7,337 | 69.7 | |
| 31, ten dark | 20 | 4 | 23 of 40 | 12,069 | 1,393 | |

The last misses the goal of 10 s. Its four cores were overloaded, and [a release build on 32 cores](../runs/what-thawing-cost.md#thawing) met it. Others' p99 was a fifth higher in both pairs.

A restored wallet with 80,000 transfers in two lanes paid a new id in 8 s, and found both of its payouts paid.

## What went wrong

- The first wallet that was killed between a refund's certificate and its receipt could no longer pay by id: it counted the refund's slot as another device's unknown payment. The test that kills it after each request found that.
  It now asks the gateways for the last receipt of each closed lane.
- The first rule for a base ignored an opening that the row had passed. Validators count it, so the wallet now uses their arithmetic.
- The command of `8cf3c353` calls an unpaid transfer in a spent lane settled, and at first the new wallet believed such a row. It now judges it again.
- The lab first showed the rivals straight to the validators. They refuse a stranger that leaves many locks open, so half of the owners never split the votes. Asking again split them all, with a p99 of 10.5 s that included the asking. Its devices now use two gateways.

## What it costs

- A read of an account with a deadlocked lane stays undecided, so each of its payments also fetches the undecided list.
- `lantern pay` makes a quorum read of the recipient too. That runs beside the wallet's own read if the payment has an id, and before it otherwise.
  For a while it took a gateway's word, to pass the test that counts a command's reads, and [a liar could hide a freeze](../bugs/Z420-a-gateway-hid-a-frozen-recipient.md).
- A row that is held keeps its id. If a deadlock holds much, later rows of a payout that never left the folder stay pending with it, since the closed lane could afford each of them.
