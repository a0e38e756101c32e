# Proving the books

> 2027-01-08, `6f6fc5a3`. **Holds.**

## The problem

A quorum read gave only a sum. In a busy shop, later payments covered a hidden one ([Z194](../bugs/Z194-every-gateway-hides-a-payment.md)). A payment from before the opening did too ([Z170](../bugs/Z170-an-old-payment-hides-a-missing-one.md)).
Guessing by dates either held unpaid invoices ([Z244](../bugs/Z244-a-wrong-opening-time-holds-invoices.md)) or expired paid ones ([Z258](../bugs/Z258-an-opening-time-that-is-yet-to-come.md)). Each had a test that failed.

## The options

Only the last was built. The figures for the others are estimates.

| Option | Verdict |
|---|---|
| A hash of each account's credits | Credits have no order, and a multiset hash takes 32 bytes more for every account. |
| Read the payers' `next` in the same read | It needs no new message. But the shop cannot name payers whose payments it has yet to see. |
| Validators list recent credits, from the undo log | This was the plan. Four seconds of the full load are 600,000 transfers to scan for each list, and the log holds 16 s. So a top-up during a longer outage could not be told from an old payment. It also cannot say that a flagged read left out a payment that the shop holds. |
| A chain of differences for each validator | It needs no opening balance. But every payment must be asked about, and one lost page breaks a validator's chain. |
| **The shop names payments, and validators place them** | A validator already remembers its latest ten million or so slots, in order, for permits. A place is an offset there, so settling does no more work. |

## The design

[The protocol](../../docs/protocol.md#proving-that-no-payment-is-missing) has the steps, and [`reckoning.rs`](../../crates/protocol/src/credits/reckoning.rs) the argument. The read is the ordinary one, so it is still batched, and a shop whose sums agree asks nothing more unless it has an opening balance.
With no pages the same arithmetic gives wider bounds, which is all that a rolling upgrade needs.

[`proof.rs`](../../crates/merchant/src/proof.rs) adds two rules. A payment is newer than the opening balance if `f + 1` validators place it after their *marks*, which are their places at an earlier read.
And while money is missing, a payment is not that money only if *every* witness of the read that showed the loss places it later.

Deleted: the doubts that a gap, a broken connection or a failed task raised, the count of breaks in the SDK, and every use of a payment's date in reconciling.

## The model

[`credits.rs`](../../crates/model/src/credits.rs) has four validators, one liar and three equal payments. It checks that no paid invoice expires, and that whole books get their proof.

| Scenario | States | Result |
|---|---|---|
| A loss, and a later invoice | 2,308,557 | Holds |
| An opening balance, and restarts | 650,170 | Holds |
| Those, and a payer who equivocates | 1,541,838 | Holds |
| Eleven weakened rules | | Each has a counterexample |

It takes a read to be fresh. It leaves out a second loss, a search that is given up, two instances, and an old payment whose sender equivocated.

## On real processes

One run upgraded a network of `8cf3c353` step by step, with the books that its shop had written. Four validators, a gateway, the shop and a payer shared three cores of a busy machine, in the tests' build. The shop had an opening balance.

| The network | Payments to the shop, a second | An unpaid invoice |
|---|---|---|
| All old, or with a new gateway | None | Expired 0.1 and 1.0 s after its deadline |
| All old | 1,394 deposits | Was held, and expired at the pause |
| Three validators new | 1,056 to 1,359 that name nothing | Expired after 0.6 to 2.7 s, four times of four |
| All new | 1,281 to 1,440 | After 2.1 to 2.6 s, three of three |
| One dark | 1,066 to 1,282 | After 2.5 to 2.6 s, three of three, and across a kill of the shop |

Nothing was called missing. Through the gateway, a question with no slots took 4 ms, and one with 1,024 took 14 ms (medians of nine). No run had more than four validators.

## Wrong guesses

- **Leave out what the undecided list shows.** A payment that one honest validator has settled may be missing from that list and from the next read too. So it must be settled at a quorum, which `SettledByFew` confirms.
- **Renew the marks after each proof.** A payment in flight then lies before some honest marks, and liars could deny that it is new. The oldest mark is the best.
- **`f + 1` suffice to say that a payment is not the missing one.** The loss may be by the word of another honest witness. That is `FoundByFew`.
- **The first comparison can take the first marks.** Three tests stop the service before it ends, and their unpaid invoices were held. So a first start takes marks before it serves.
- **A search may as well raise a doubt.** While money was missing, a feed that was two seconds late then held later invoices. A test met that on a loaded machine. Now only a read or a restart does.

## The cost

- A validator keeps up to 65,536 roots, and signs one page for each question. A shop asks every two seconds if it is busy or has an opening balance.
- An invoice is held until it is cancelled if a top-up came while it was open, and validators can no longer place that. Before, the top-up's date let it expire, on no proof.
- While money is missing, one lying witness can have later invoices held too, until the loss is mended or given up.
