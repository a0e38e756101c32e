//! Why a transfer has no quorum. Any `f` validators may lie, so a reason needs `f + 1`, or a proof.

use super::{Failure, tally::Tally};
use lantern_protocol::{
    Blocked, Equivocation, Network, SignedTransfer, ValidatorId, api::Code, wire::VoteRefusal,
};

/// What the refusals of one transfer add up to.
pub struct Verdict {
    /// The reason that `f + 1` validators gave, or a proved conflict, or else `Pending`.
    pub failure: Failure,
    /// Whether `f + 1` gave that reason.
    pub is_agreed: bool,
    /// Whether `f + 1` refused, for any reasons but depth. One is honest, so the network is not to blame.
    pub is_senders_fault: bool,
    /// Whether `f + 1` said that the run was longer than its sender's depth.
    pub is_too_deep: bool,
    /// Who says that the slot is settled.
    pub settled: Vec<ValidatorId>,
    /// Who says "not yet" although another accepted.
    pub behind: Vec<ValidatorId>,
}

impl Verdict {
    /// Judges `ours`, which is at `leaf`.
    pub fn new(network: &Network, tally: &Tally, leaf: usize, ours: SignedTransfer) -> Self {
        let faults = network.faults();
        let accepted_somewhere = tally.votes() > tally.refused(leaf);

        // Sort the refusals by their reasons.
        let mut codes = Vec::new();
        let mut proof = None;
        let mut blocked = None;
        let mut settled = Vec::new();
        let mut behind = Vec::new();
        let mut too_deep = 0;
        for (voter, refusal) in tally.refusals(leaf) {
            let not_yet = match refusal {
                VoteRefusal::Gap { .. } => Code::MissingPredecessor,
                VoteRefusal::Unfunded { .. } => Code::InsufficientFunds,
                VoteRefusal::Unopened => Code::RecipientUnopened,
                // The transfer itself may be sound. It goes again once those before it are confirmed.
                VoteRefusal::TooDeep { .. } => {
                    too_deep += 1;
                    continue;
                }
                VoteRefusal::Settled => {
                    settled.push(voter);
                    continue;
                }
                VoteRefusal::Conflict(other) => {
                    let pair = Equivocation {
                        first: **other,
                        second: ours,
                    };
                    if pair.is_conflict() {
                        proof = Some(Box::new(pair));
                        codes.push(Code::Conflict);
                    } else if let Some(hint) = Blocked::between(**other, ours) {
                        // It proves nothing, so it takes `f + 1` of these to make a conflict.
                        blocked = Some(Box::new(hint));
                        codes.push(Code::Conflict);
                    }
                    continue;
                }
            };
            codes.push(not_yet);
            if accepted_somewhere {
                behind.push(voter);
            }
        }

        // Take the first reason that an honest validator must have given. A conflict may also prove itself.
        let reasons = [
            Code::Conflict,
            Code::MissingPredecessor,
            Code::InsufficientFunds,
            Code::RecipientUnopened,
        ];
        let agreed = reasons
            .into_iter()
            .find(|reason| codes.iter().filter(|code| *code == reason).count() > faults);
        let code = agreed.unwrap_or(if proof.is_some() {
            Code::Conflict
        } else {
            Code::Pending
        });
        let failure = Failure {
            proof: proof.filter(|_| code == Code::Conflict),
            blocked: blocked.filter(|_| matches!(code, Code::Conflict | Code::Pending)),
            ..code.into()
        };

        Self {
            failure,
            is_agreed: agreed.is_some(),
            is_too_deep: too_deep > faults,
            is_senders_fault: tally.refused(leaf) - too_deep > faults,
            settled,
            behind,
        }
    }
}
