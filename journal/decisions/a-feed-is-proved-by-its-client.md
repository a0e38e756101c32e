# A feed is proved complete by its client, which then needs only two gateways

> 2027-01-10, `806db036`. **Holds.** Subscribers that do not know what they hold still follow every gateway.

## The problem

Three parts proved that a feed had missed nothing: the gateway, each SDK, and the shop. The last two ignored the first, since nobody trusts a gateway. And the gateway could not get it right, since it does not know what a subscriber holds.
Its `held` could hide a loss ([U17](../bugs/U17-a-sum-that-is-too-large.md)), and its sums still left false gaps ([K11](../bugs/K11-a-false-gap.md)).

Also, each SDK followed every gateway after 5 s. So every gateway served every followed payment, and more gateways gave no more room.

## What the gateway says

| Option | Verdict |
|---|---|
| Delete the sums, `held` and `missing` | Built. With them went routine reads, questions about places, and the 3 s for which a gap was held back |
| Also delete the audit, as the design review proposed | Not built. An audit looks at no sum. It is how a loss at one validator is forgotten. Without it, losses months apart add up to a gap, and until then the cursor stays before each, so every resumption reads that validator's whole log from its disk |
| Forget a loss once a quorum has been read to its end, with no read | Unsound, on paper. Those may be liars and laggards, who then lose the payment one at a time, each forgiven by the others |

A program with no SDK may still send `held`, which is ignored. It never sees `missing`, which was optional, and it gets more gaps. That fails safe.

## Whom an SDK follows

| Option | Verdict |
|---|---|
| Two gateways, and no check | Two liars hide a payment for good. The documents promised that one honest gateway is enough |
| One witness that visits the others in turn | Each visit resumes from an old cursor, so every gateway still serves every payment, and from disk |
| Two, and a sum that is counted from a first read | A liar shows an old receipt of the same amount. A certificate's date does not tell, since a payer can have an old transfer certified again |
| **Two, and the SDK's own proof once a minute** | Built. It is the proof that already judged gaps |
| After a failed proof, follow all at once | A feed that is merely 5 s late fails it too, so overload would multiply itself. Each failure adds one instead |
| Let the address pick the lead too | It would spread subscribers that all have one list. But a far lead adds a trip to each payment, so the lead stays the first that is listed |

The merchant service follows two feeds. It already proves its books every two seconds, and searches every gateway when that fails.

## What it costs

- One quorum read a minute for each subscriber with three gateways or more.
- A payment that both gateways hide comes up to a minute late. It took 5 s.
- A gateway that is added starts from the oldest payment, unless it was followed before.

## What is left

A subscriber that resumes with no `holding`, or holds over 65,536 payments, follows every gateway. Those include the busiest. A count and a hash of each account's credits, kept in the ledger, would let any subscriber prove its feed in constant room.
