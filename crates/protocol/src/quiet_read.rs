//! A *quiet read*: one round, in which a quorum confirms that an account has signed nothing that the reader does not know of.
//!
//! A payer needs no fresh balance before it signs. It needs to know that its next slot is still the account's next. So it states
//! what it expects, and each validator agrees only if its ledger says the same, and it holds no lock of that account in any lane.
//!
//! Take a transfer from the account that was certified before the nonce was drawn. Its voters and the witnesses are two quorums,
//! each under one lineup, so they share an honest validator. That one had locked the transfer or settled it, and it had no lock
//! when it agreed. So the transfer had settled there, and lies before `next`.
//!
//! That works because `next` is a maximum, which one honest ledger can bound. Credits are a sum, of which each witness may hold a
//! different part. So a quiet read proves only that they are *at least* what was stated, and gives no balance.

use crate::{
    Address, Digest, Invalid, LineupId, Network, Nonce, Signature, Statement, ValidatorId, decimal,
    encode,
    invalid::require,
    merkle::{self, Tree},
    text::Amount,
    verify::verify_distinct,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a reader expects of an account's highest lane.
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
pub struct QuietQuery {
    /// The reader's nonce.
    pub nonce: Nonce,
    /// The account.
    pub account: Address,
    /// Its next sequence.
    pub next: u64,
    /// The least that it has ever received.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub credited: u128,
    /// All that it has paid, and all that is left in its closed rows.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub debited: u128,
}

impl QuietQuery {
    /// The most that share their signatures.
    pub const LIMIT: usize = u128::BITS as usize;

    /// The tree over `queries`, of which there is at least one.
    pub fn tree(queries: &[Self]) -> Tree {
        Tree::new(queries.iter().map(Self::leaf).collect())
    }

    fn leaf(&self) -> Digest {
        merkle::leaf(&encode(self))
    }
}

/// What one validator signs for some queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuietResult {
    /// The lineup that it was asked under. There is no second round, so all witnesses must have the same.
    pub lineup: LineupId,
    /// How many queries there are.
    pub leaves: u16,
    /// The root of their [tree](QuietQuery::tree).
    pub root: Digest,
    /// A bit for each that it agrees with, from the lowest.
    pub agreed: u128,
}

impl Statement for QuietResult {
    const DOMAIN: &'static str = "lantern/quiet";

    fn committee(&self) -> u16 {
        self.lineup.committee
    }
}

/// One validator's part of a [`QuietProof`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuietWitness {
    /// Who signed.
    #[schema(value_type = u16)]
    pub signer: ValidatorId,
    /// A bit for each query that it agrees with, from the lowest.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub agreed: u128,
    /// Its signature on the [`QuietResult`].
    pub signature: Signature,
}

impl QuietWitness {
    /// Whether it agrees with the query at `leaf`.
    pub fn agrees(&self, leaf: u16) -> bool {
        (self.agreed.checked_shr(leaf.into())).is_some_and(|bits| bits & 1 == 1)
    }
}

/// A quorum's agreement with one query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuietProof {
    /// The lineup that every witness was asked under.
    pub lineup: LineupId,
    /// The query's index.
    pub leaf: u16,
    /// How many queries there were.
    pub leaves: u16,
    /// The Merkle path to their root.
    pub path: Vec<Digest>,
    /// At least a quorum, in rising order of signer.
    pub witnesses: Vec<QuietWitness>,
}

impl QuietProof {
    /// Checks that a quorum agrees with the reader's own `query`.
    pub fn verify(&self, network: &Network, query: &QuietQuery) -> Result<(), Invalid> {
        let Self {
            lineup,
            leaf,
            leaves,
            ..
        } = *self;
        let is_quorum = (network.quorum()..=network.size()).contains(&self.witnesses.len());
        let all_agree = self.witnesses.iter().all(|witness| witness.agrees(leaf));
        require(is_quorum && all_agree, Invalid::Quorum)?;
        network.check_is_newest(lineup.committee)?;

        let root = merkle::climb(query.leaf(), leaf.into(), leaves.into(), &self.path);
        let root = root.ok_or(Invalid::Root)?;
        let signed = self.witnesses.iter().map(|witness| {
            let result = QuietResult {
                lineup,
                leaves,
                root,
                agreed: witness.agreed,
            };
            (witness.signer, result, witness.signature)
        });
        verify_distinct(network, signed)
    }
}
