//! The proof that a validator signed two transfers for one slot.
//!
//! An honest validator does that only after losing its disk, and then only where its forgotten vote
//! can never join a certificate. Otherwise the proof shows that it is Byzantine.

use crate::{
    Generation, Header, Inclusion, Invalid, Network, Receipt, ValidatorId, Verify, Vote,
    invalid::require,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One vote, and a transfer that it covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Support {
    /// The transfer, and its place in the batch.
    pub inclusion: Inclusion,
    /// The batch.
    pub header: Header,
    /// The vote.
    pub vote: Vote,
}

/// One validator's votes for two different transfers in one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DoubleVote {
    /// Who voted twice.
    #[schema(value_type = u16)]
    pub voter: ValidatorId,
    /// One vote.
    pub first: Support,
    /// The other.
    pub second: Support,
}

impl DoubleVote {
    /// The proof against each validator that backs both receipts, if they conflict. Neither needs a quorum.
    pub fn between(first: &Receipt, second: &Receipt) -> impl Iterator<Item = Self> {
        let conflict = conflicts(&first.inclusion, &second.inclusion)
            && first.certificate.header.committee == second.certificate.header.committee;
        first
            .certificate
            .votes
            .iter()
            .filter(move |_| conflict)
            .filter_map(|&Vote { voter, .. }| {
                Some(Self {
                    voter,
                    first: Support::find(first, voter)?,
                    second: Support::find(second, voter)?,
                })
            })
    }

    /// The seat that it accuses, and the generation of the key that signed. Its committee must be known.
    pub fn accused(&self, network: &Network) -> (ValidatorId, Generation) {
        let committee = network.committee_numbered(self.first.header.committee);
        (
            self.voter,
            committee.map_or(0, |it| it.generation(self.voter)),
        )
    }

    /// Whether the key that signed still holds its seat.
    pub fn is_in_office(&self, network: &Network) -> bool {
        self.accused(network).1 == network.committee().generation(self.voter)
    }
}

impl Support {
    fn find(
        Receipt {
            inclusion,
            certificate,
        }: &Receipt,
        voter: ValidatorId,
    ) -> Option<Self> {
        let backs =
            |vote: &&Vote| vote.voter == voter && vote.covers(inclusion.run, inclusion.offset());
        let vote = certificate.votes.iter().find(backs)?.clone();
        Some(Self {
            inclusion: inclusion.clone(),
            header: certificate.header,
            vote,
        })
    }
}

fn conflicts(first: &Inclusion, second: &Inclusion) -> bool {
    first.transfer.slot() == second.transfer.slot() && first.transfer != second.transfer
}

impl Verify for DoubleVote {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        require(
            conflicts(&self.first.inclusion, &self.second.inclusion),
            Invalid::NoConflict,
        )?;
        // In another committee, the seat may be another operator's.
        let is_one_key = self.first.header.committee == self.second.header.committee;
        require(is_one_key, Invalid::NoConflict)?;
        [&self.first, &self.second].into_iter().try_for_each(
            |Support {
                 inclusion,
                 header,
                 vote,
             }| {
                require(vote.voter == self.voter, Invalid::Signer)?;
                require(
                    vote.covers(inclusion.run, inclusion.offset()),
                    Invalid::NoConflict,
                )?;
                inclusion.check_path(header)?;
                Vote::verify_all(network, header, std::slice::from_ref(vote))
            },
        )
    }
}
