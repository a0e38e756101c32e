//! Asking validators which payments a quorum read counted.
//!
//! A read gives only a sum, and payments keep arriving while it is under way. So a payee who adds up its receipts cannot
//! tell a payment that was hidden from one that was in flight. It therefore names the payments that it is unsure of, and
//! each validator says where they stand in the order in which it settled them, and where its answer to the read stands.
//! [`Reckoning`] does the arithmetic, and says why it is sound.

mod reckoning;

pub use reckoning::{Lack, Marks, Numberings, Reckoning};

use crate::{
    Digest, Invalid, Network, Nonce, Signed, Slot, Statement, Verify, crypto::tag, encode,
    invalid::require, marked,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::io;
use utoipa::ToSchema;

/// Asks which of some payments a read counted.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct CreditsQuery {
    /// The root that each witness of the read signed. They cover the reader's nonce.
    pub roots: Vec<Digest>,
    /// The payments: at most 1,024.
    pub slots: Vec<Slot>,
}

impl CreditsQuery {
    /// The most slots in a query.
    pub const LIMIT: usize = 1024;

    /// Its hash.
    pub fn id(&self) -> Digest {
        Digest::of(&[tag::CREDITS, &encode(self)])
    }
}

impl Verify for CreditsQuery {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        let fits = self.roots.len() <= network.size() && self.slots.len() <= Self::LIMIT;
        require(fits, Invalid::Size)?;
        self.slots.iter().try_for_each(Slot::check_sequence)
    }
}

/// Where a validator's answer to a read stands among the transfers that it has settled.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct ReadPlace {
    /// The root that it signed.
    pub root: Digest,
    /// It counted the transfers up to this place, and no others.
    pub place: u64,
}

/// One validator's answer to a [`CreditsQuery`]. It numbers transfers as it settles them, and calls the numbers *places*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Credits {
    /// The query's id.
    pub asked: Digest,
    /// Names the numbering, which begins anew whenever the validator loads its ledger.
    pub numbering: Nonce,
    /// Its own answer to the read, if it gave one in this numbering, and remembers all that has settled since.
    pub read: Option<ReadPlace>,
    /// The number of the committee that it is signed in.
    #[serde(default, skip_serializing_if = "crate::marked::is_zero")]
    pub committee: u16,
    /// For each slot: its place, or zero if it settled too long ago to remember, or nothing if it has not settled.
    pub places: Vec<Option<u64>>,
}

impl BorshSerialize for Credits {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.asked, self.numbering, self.read), writer)?;
        marked::write_short_list(self.committee, &self.places, writer)
    }
}

impl BorshDeserialize for Credits {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (asked, numbering, read) = BorshDeserialize::deserialize_reader(reader)?;
        let (committee, places) = marked::read_short_list(reader)?;
        Ok(Self {
            asked,
            numbering,
            read,
            committee,
            places,
        })
    }
}

impl Statement for Credits {
    const DOMAIN: &'static str = "lantern/credits";

    fn committee(&self) -> u16 {
        self.committee
    }
}

impl Credits {
    /// Checks its length, and that each place is exact as a JSON number.
    pub(crate) fn check_fields(&self) -> Result<(), Invalid> {
        require(self.places.len() <= CreditsQuery::LIMIT, Invalid::Size)?;
        let read = self.read.iter().map(|read| &read.place);
        let mut places = self.places.iter().flatten().chain(read);
        let is_exact = places.all(|&place| place <= Slot::MAX_SEQUENCE);
        require(is_exact, Invalid::Sequence)
    }

    /// Whether it answers `query`.
    pub fn answers(&self, query: &CreditsQuery) -> bool {
        self.asked == query.id() && self.places.len() == query.slots.len()
    }
}

/// Checks that `pages` are distinct validators' answers to `query`, in rising order of signer.
fn verify_pages(
    network: &Network,
    query: &CreditsQuery,
    pages: &[Signed<Credits>],
) -> Result<(), Invalid> {
    require((1..=network.size()).contains(&pages.len()), Invalid::Size)?;
    for Signed { statement, .. } in pages {
        statement.check_fields()?;
        require(statement.answers(query), Invalid::Root)?;
    }
    Signed::verify_all(network, pages)
}
