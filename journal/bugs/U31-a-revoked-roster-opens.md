# U31: a roster that operators have revoked may still open

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it, from the documents of `619b9194`. Liars can keep a quorum's backings, and show them later. Every validator and gateway then dials the addresses that it names.

## The cause

With no consensus, nobody can tell that a hidden bond does not exist, and two rosters must never have one number.

## The fix

A validator commits only while its operator approves the draft. So backings that were put by open nothing. Signing less cannot fork, and [the model](../../crates/model/src/rosters.rs) already lets any validator not commit.

## What it cost

A roster now needs a quorum's approvals for two steps, and not one. If liars help with only the first, or a reboot drops an approval between them, it stays `bound` until more operators approve.

## What is left

**Commitments can be put by too.** But a validator that has committed holds the bond, so its operator sees `bound` on revoking. No design can take such a signature back: to a third party, a quorum's commitments look the same whether or not their signers have since thought again, and it may have opened the roster already.

**Liars can still bind validators to the revoked draft,** which must then be approved before any other. That can be mended: a validator that has not committed need not take the bond. We built that, in three lines of `wants`. Two older traps require that such a bond is taken, so it is left for a change that has a second reader.

## Tests

`a_roster_that_every_honest_operator_has_revoked_never_opens`, in `traps/rosters.rs`, with the planted bug `a-commitment-needs-no-approval`.
