# Replacing a validator

> 2027-01-01, `2b20ffd`. **Unsound.** As written, it allows a double spend: see [why](#why-it-is-unsound). Do not build it.

Nothing here is built, and it has not been model-checked. Votes already sign an epoch, and nothing else is prepared.

## Why it is unsound

The argument below assumes that a validator which has stopped voting in the old epoch stays stopped. But that fact is only on its disk, and a disk may be lost.
Take four validators, of which A, B and C are honest and D is Byzantine.

1. A sees the handover, stops voting in the old epoch, and reports that it holds no locks.
2. A's disk is wiped. It recovers from B, C and D. B and C have not yet seen the handover, and D hides it. So A votes in the old epoch again.
3. A, C and D certify a transfer in the old epoch, and its sender keeps the certificate.
4. B now sees the handover, and reports no locks. So does D. With A's first report, that is a quorum, and none of it mentions the transfer.
5. The new committee certifies a different transfer for the same slot. Both receipts verify.

Only one validator was Byzantine, and A's recovery followed every rule. A repair would have to make the stop outlast a lost disk, perhaps by reporting only once a quorum has stored the
handover. Nobody has worked that out. The rest of this page is the proposal as it was written.

## The problem
An operator leaves, or loses its key. The committee must change without consensus, and without voiding a certificate,
including one that has sat in a merchant's pocket for a year.

## What cannot be avoided
Someone must decide who the new validator is. That is governance, and it happens outside the protocol. What the protocol
needs is that *at most one* successor is ever certified for an epoch. That is one slot of consistent broadcast: each
operator signs at most one `Handover { epoch, new committee }`, and a quorum of signatures makes it final. If the operators
split their signatures, no handover is certified and the old committee carries on. Payments are never at risk from that,
but that epoch can then never be replaced, so operators must agree first and sign afterwards.

## The mechanism is recovery
A new validator is in the position of one that lost its disk: it must not vote against a certificate that it knows nothing
of. The same three steps work, with the epoch in place of the time.

1. A validator of epoch `e` that sees the handover stops voting in `e`, durably. This is the fence.
2. It then reports its position and its locks, as it does for a recovering peer.
3. Every member of `e + 1`, old or new, follows a quorum of epoch `e` to those positions and adopts their locks. Where two
   conflict it votes for neither. Only then does it vote in `e + 1`.

Any certificate of epoch `e`, seen or unseen, has an honest voter in that quorum, who voted before it stopped. So every
honest member of `e + 1` has settled that transfer or holds a lock on it, and no rival can be certified. Old receipts stay
valid: a verifier holds the chain of handovers, and checks a receipt against the committee of its epoch. Open locks are
finished by new batches in the new epoch.

## What it costs
- Payments pause for about two round trips while a quorum of the new committee does step 3. A newcomer fetches a
  checkpoint and follows the feeds *before* the handover is signed.
- Checkpoints must chain across the change. A member of `e + 1` signs only states that contain all it caught up to, which
  is the rule after any recovery.
- Old keys stay dangerous. If a quorum of a past committee's keys leaks, they can forge a receipt of that epoch. Validators
  can refuse it, because a true one is for a transfer that they settled or locked in step 3. An offline merchant cannot, so
  it should accept only receipts of the newest epoch it knows, and retired keys should be destroyed.
