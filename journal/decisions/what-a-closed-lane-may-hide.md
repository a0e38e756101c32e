# What a closed lane may hide from the treasury

> 2027-01-10, `6b8a55a2`. **Holds.**

## The problem

A closed lane keeps enough for its heaviest rival. If a lighter one wins, the rest pays whatever was signed behind it. Books that have lost their log do not know what that is, and [paid it again](../bugs/Z6004-a-hidden-payout-is-paid-twice.md).
An idempotency key does not say whether it was used before, so no rule can tell a repeat from a new request.

## The options

| Option | Verdict |
|---|---|
| Sign by `Rules::turn`, as the keyring does | It signs one transfer for each read, and a run has up to 4,096. The treasury asks its parts instead: `step`, `closed`, `standing` and now `may_hide` |
| Ask `may_hide` of every closed lane | One contest by hand would stop small withdrawals for good, though the books know all that they signed |
| Halt again while such a lane is contested | It stops large payouts too, and whoever resumes by habit pays twice |
| Send the payout back for approval | After a reboot a lane closes for a second, and that would raise false events. And an approver may think that only a limit holds it |
| Refuse to cancel | The screen's refusal cancels by another path. To hold the call-off covers both, and leaves no call-off on the ledger that later books could misread |
| **Hold the payout or its call-off, in `choose`** | Chosen |

## The rule

A lane may hide something if a lost log could have signed for its next slot, or if a rival there names a payout, and so is from another copy of the service. In the second case only what lies behind that rival counts.
What is held goes on by itself once the lane can no longer fund it.

A deadlock can last for ever. So a second key can resolve a payout as unpaid, or resolve the lane's opening, which says that every earlier request has been repeated. That follows the open line of a write-off.

## What is left

- Another copy of the service whose shown rivals all carry customers' own references is taken for a payment by hand.
- Books that resumed under 0.3.0 have no record of which lanes their loss touched.
- The dashboard has no button for either word.
