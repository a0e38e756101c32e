# The TypeScript wallet at a till, after a collision, and after a restore

> 2027-01-08, `5f25a15`. **Holds.**

## The problem

Tried as a new user would, the browser wallet of `8cf3c353` paid invoices that were cancelled, paid or expired. It sent a timed-out payment later
with no notice, and let its payer send a second. Two devices froze an account for good. A restored wallet with 102,000 sent transfers failed as `unsure` eight times running.

## Asking the shop

| Option | Verdict |
|---|---|
| A status URL in the link | Any link could then make a wallet fetch any path, and the signed bytes would change. |
| A new route at the shop's origin | Every proxy needs a rule, and a static shop's 404 cannot be told from an unknown invoice. |
| Always add `?reference=` to the request for the keys | One request, but a server that compares the whole URL with the path stops serving its keys. |
| **That query, only if the keys say `invoices: true`** | Chosen. It costs a second request, and a link can make a wallet fetch nothing new. |

It is asked when the link opens and again before signing, and never for a repeat, whose refusal would wrongly say "nothing was paid". Two payers in the same second can still both pay, and an unsigned link has no shop to ask.

## A payment that timed out

Two wishes conflict: a payment whose network comes back should be paid, and one whose payer has paid cash must not be. Only the payer knows which.
So the browser sends nothing after the timeout until **Keep trying** is pressed, and watches meanwhile, since validators finish what they have locked.
In the SDK, `sync()` was documented to finish what is pending, so it counts as asking. `refresh()` is the call that does not.

The deadline is stored inside the claim, so that no crash can leave one without the other. The store can only create names, so a withdrawal, an opening and what the network
has shown are each a new folder, and an old store needs no migration. Deleting a transfer that never left was not built: `fetch` cannot say that no byte did.

## Waiting before a thaw

A gateway can hold a request for 30 s, so the wallet cannot wait for a refusal. Sending for only 2 s at a time would start at the same gateway each time, and never get past a silent one.
So the request stays open, and a watcher beside it looks and reads after 2 s. If nothing is contested, its pauses double, so that a slow network is not given more to do.

With four validators, one paused, and two gateways on three cores, both devices had paid again 5.0 to 6.1 s after a split, in seven runs. With the machine's load average above 100 it twice took over 10 s (10.6 and 10.8).
A trace showed two waits that were not needed. The device that was refused began its 2 s only after a read that took a second, and the other sat out its own wait though the account had thawed. Both are gone, but their gain was not measured apart from the load.

## A long history

Only all of a key's receipts prove that an order was not paid before, since an indexer can leave one out of a search. Measured on a payout of 102,000 rows, with four validators and an indexer on three busy cores:

| | Transfers recalled in 10 s |
|---|---|
| `8cf3c353` | 7,800 |
| Pages of up to 1,000, shared Merkle nodes hashed once, decoded addresses kept, and receipts indexed by slot | 100,000 |

The four were not measured apart. A page repeats the start of its run, so pages of 50 hashed a run of 4,096 about 40 times over. Pages grow only while they hold long runs, because each bundle costs a quorum of signatures.
The process then holds about 520 MB. A history of single payments is still bound by signatures, and takes as many calls as it needs.
