# Validators know what they hold

> 2027-01-10, `806db036`. **Holds.** A model did this work.

## The problem

A gateway must not send the rival of a transfer that validators have locked, since that can split the votes. It guessed what they held, from a count of each transfer's sendings and refusals.
The guess was mended in E2, E3, Z1017, Z1062, Z1400, Z1402, Z1581, Z1706, Z2003 and Z2004, and was still wrong both ways.

| The gateway guessed | In truth | Bug |
|---|---|---|
| Held, since nobody had refused it | Nobody had seen it, so `cancel` jammed or paid | [Z3001, Z3002, Z3401](../bugs/Z3001-a-cancel-jams-or-pays.md), [Z3005](../bugs/Z3005-a-gap-stays-pending.md) |
| Free, since a quorum had refused it | A late batch locked it | [Z2104](../bugs/Z2104-a-late-batch-locks-a-refused-transfer.md) |

Wallets guessed too: whatever a gateway showed was "held by the network", and so was finished, even if its owner had cancelled it.

## The options

| Option | Result |
|---|---|
| Bring the timer back | That is Z1062. Not built. |
| Keep the count, and let a call-off past it | A second device would still be handed the cancelled payment, and Z2104 would stay. Not built. |
| Delete the memory, and ask about every slot | Two more round trips for every payment. Not built. |
| **Remember only that a slot is in doubt, and ask the validators** | Built, in `pool/doubts.rs`. A restarted gateway already asked so, and the two mechanisms are now one. |

A validator denies no receipt for a slot that it has locked, and answers a link's requests in order. So a quorum's denial shows a quorum that is free to vote for the rival. No liar can hold that up, unless its vote is needed anyway.

**What it costs.** A rival waits for one lookup, which is two round trips. Other payments pay nothing.
It also gives up one protection. If `f` or fewer hold the first transfer and have not finished it, the rival is now sent. They may finish theirs in that same round trip, or liars may deny and then not vote, and the votes can then split. A second gateway could always do the same.

## Refusals

| Option | Result |
|---|---|
| Only reword `insufficient_funds` | The answer of Z2101 would stay false. |
| Always say `pending` | The simplest. But a plain overdraft on a healthy network would lose its code. |
| **Say it only after a quorum read, and if every validator that was sent the transfer has refused it** | Built, in `pool/stall.rs`. Otherwise it is `pending`, and `detail` has the reason. |

That adds a read and one more try to the 3 s of a refusal. Beside a validator that is linked and silent, or that lies, an overdraft is always `pending`. The SDKs check funds before they sign, so they seldom meet either.

## On real processes

One run each, on a shared machine, with a debug build. The scripts of Z3001, Z3002, Z3005, Z2101 and Z2104, also with its rival, no longer show their bugs. Z2101's payment is now confirmed at its first try.

The demo's validators were paused for 90 s, just as three payments left: the command line's, TypeScript's and Python's. Each `cancel` during the pause said that the payment may still be paid.
Afterwards each was cancelled within 5 s, the next payment went through, and each payee had only that one.

## Wrong guesses

- A rival at first never went to a sibling, which cannot know of the doubt. That stopped a cut-off gateway whose first transfer had only ever gone to that sibling. A rival now stays only if the gateway can vote, or batched the first itself.
- A rival at first waited for its denial until the pool's 30 s ended. The random test, which has no such limit, left two unanswered. It is now `pending` after `pending_hold_ms`.
- We meant to drop a payment from the pool as soon as its call-off came. But a sender could then free its places in the window at will. So one that is out for votes stays until its round ends.
