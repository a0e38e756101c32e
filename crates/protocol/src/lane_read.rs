//! A quorum read that names a lane. It takes the same two rounds as any read, and differs only in what is signed at the end.

use crate::{
    Account, Address, Digest, Invalid, Lane, Network, Nonce, Question, Reading, Signature, Slot,
    Statement, ValidatorId, decimal,
    invalid::require,
    read::{median, verify_witnesses},
    text::Amount,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One reader's question about an account and one of its lanes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct LaneQuery {
    /// The reader's nonce.
    pub nonce: Nonce,
    /// The account.
    pub account: Address,
    /// The lane's number.
    pub lane: u16,
}

impl LaneQuery {
    /// Checks that the lane can exist.
    pub fn check_fields(&self) -> Result<(), Invalid> {
        require(self.lane <= Lane::HIGHEST, Invalid::Sequence)
    }
}

impl Question for LaneQuery {
    type Counters = LaneCounters;
    type Result = LaneResult;

    fn account(&self) -> Address {
        self.account
    }

    fn result(committee: u16, leaves: u16, root: Digest) -> LaneResult {
        LaneResult {
            leaves,
            committee,
            root,
        }
    }
}

/// What one validator says of an account and one of its lanes. All but `lane_balance` and `held` only grow.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct LaneCounters {
    /// The named lane's next sequence, or its first if it is not open. Its lower slots have settled, and no others have.
    pub lane_next: u64,
    /// The balance of the named lane's row, or zero if it is not open.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub lane_balance: u64,
    /// Where that row stands on the account's line, or zero if it is not open. A refund must end below any failed opening.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub lane_debited: u128,
    /// The highest lane's next sequence.
    pub next: u64,
    /// All that the account ever received, its opening balance included.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub credited: u128,
    /// All that it has paid, and all that is left in its closed rows.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub debited: u128,
    /// The sum of its settled transfers, in all lanes.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub paid: u128,
    /// What its closed rows can still pay: their balances, less a reserve each.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub held: u64,
    /// Whether round one skipped a contested transfer from or to it, in any lane, or may have.
    pub undecided: bool,
}

impl LaneCounters {
    /// Checks that the sequences are exact as JSON numbers.
    pub(crate) fn check_fields(&self) -> Result<(), Invalid> {
        let highest = self.next.max(self.lane_next);
        require(highest <= Slot::MAX_SEQUENCE, Invalid::Sequence)
    }
}

impl Reading for LaneCounters {
    fn progress(&self) -> (u64, u128) {
        (self.next, self.credited)
    }

    fn with_credits(&self, credited: u128) -> Option<Self> {
        let gain = u64::try_from(credited.checked_sub(self.credited)?).ok()?;
        let is_highest = self.lane_next == self.next;
        Some(Self {
            credited,
            lane_balance: (self.lane_balance).checked_add(if is_highest { gain } else { 0 })?,
            ..*self
        })
    }
}

/// Round two: the root of the tree over this validator's [`LaneCounters`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneResult {
    /// How many queries the read has.
    pub leaves: u16,
    /// The number of the committee that it is signed in, which is that of the read's lineup.
    pub committee: u16,
    /// The root.
    pub root: Digest,
}

impl Statement for LaneResult {
    const DOMAIN: &'static str = "lantern/lanes";

    fn committee(&self) -> u16 {
        self.committee
    }
}

/// One validator's result, cut down to one query.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct LaneWitness {
    /// Who signed.
    #[schema(value_type = u16)]
    pub signer: ValidatorId,
    /// What it says of the account.
    pub counters: LaneCounters,
    /// The Merkle path to the root that it signed.
    pub path: Vec<Digest>,
    /// Its signature on the [`LaneResult`].
    pub signature: Signature,
}

/// A quorum's answer to one query about a lane.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct LaneProof {
    /// The query's index in its read.
    pub leaf: u32,
    /// How many queries the read had.
    pub leaves: u16,
    /// The number of the witnesses' committee.
    #[serde(default, skip_serializing_if = "crate::marked::is_zero")]
    pub committee: u16,
    /// At least a quorum of witnesses, in rising order of signer.
    pub witnesses: Vec<LaneWitness>,
}

/// What a read of a lane proved. Each figure lies between two that honest validators held during the read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneBalance {
    /// The median of each counter. `undecided` is set if any witness set it.
    pub counters: LaneCounters,
    /// The median of the witnesses' own balances of the highest row.
    pub amount: u128,
}

impl LaneBalance {
    /// The highest row of the account that was read.
    pub fn row(&self, address: Address) -> Account {
        let LaneCounters {
            next,
            credited,
            debited,
            ..
        } = self.counters;
        Account {
            address,
            next,
            balance: (credited.saturating_sub(debited).try_into()).unwrap_or(u64::MAX),
            debited,
        }
    }
}

impl LaneProof {
    /// Checks that this answers the reader's own `query`, and works out the medians.
    pub fn verify(&self, network: &Network, query: &LaneQuery) -> Result<LaneBalance, Invalid> {
        let all = || self.witnesses.iter().map(|witness| witness.counters);
        all().try_for_each(|counters| counters.check_fields())?;
        let witnesses = (self.witnesses.iter())
            .map(|one| (one.signer, one.counters, &one.path[..], one.signature));
        verify_witnesses(
            network,
            query,
            self.committee,
            self.leaf,
            self.leaves,
            witnesses,
        )?;

        // The credits and the balance are taken as `ReadProof::verify` takes them, and for its reasons.
        let debited = median(all().map(|one| one.debited));
        Ok(LaneBalance {
            counters: LaneCounters {
                lane_next: median(all().map(|one| one.lane_next)),
                lane_balance: median(all().map(|one| one.lane_balance)),
                lane_debited: median(all().map(|one| one.lane_debited)),
                next: median(all().map(|one| one.next)),
                credited: median(all().map(|one| one.credited)).max(debited),
                debited,
                paid: median(all().map(|one| one.paid)),
                held: median(all().map(|one| one.held)),
                undecided: all().any(|one| one.undecided),
            },
            amount: median(all().map(|one| one.credited.saturating_sub(one.debited))),
        })
    }
}
