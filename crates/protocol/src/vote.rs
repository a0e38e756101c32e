//! Votes and certificates.
//!
//! A vote accepts a *prefix* of each run, and lists only the runs that it accepted in part or not
//! at all. A transfer is certified once a quorum of votes on one batch covers it. The votes need
//! not be identical, so validators that refuse different transfers never force a second round.
//! Prefixes are used, and not a bit for each transfer, so that no transfer can be certified without
//! those before it.

use crate::{
    Batch, Header, Invalid, Network, SecretKey, Signature, Statement, ValidatorId, Verify,
    claims::Claims, invalid::require, verify::distinct_claims,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};
use utoipa::ToSchema;

/// A run that a vote did not accept whole.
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
pub struct Shortfall {
    /// The run's index in its batch.
    pub run: u16,
    /// The length of the prefix that was accepted.
    pub accepted: u16,
}

/// One validator's signature on a batch. The header travels beside it.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Vote {
    /// Who voted.
    #[schema(value_type = u16)]
    pub voter: ValidatorId,
    /// What it did not accept, in rising order of run.
    // In an `Arc`, since a sender can make it long, and every receipt from the batch holds it.
    #[schema(value_type = Vec<Shortfall>)]
    pub shortfalls: Arc<[Shortfall]>,
    /// Its signature over the network, the epoch, the header and the shortfalls.
    pub signature: Signature,
}

/// What a vote signs.
#[derive(BorshSerialize)]
struct VoteStatement<'a> {
    epoch: u64,
    header: &'a Header,
    shortfalls: &'a [Shortfall],
}

impl Statement for VoteStatement<'_> {
    const DOMAIN: &'static str = "lantern/vote";

    fn committee(&self) -> u16 {
        self.header.committee
    }
}

impl Vote {
    /// Signs a vote on the batch that has `header`.
    pub fn new(
        network: &Network,
        voter: ValidatorId,
        key: &SecretKey,
        header: &Header,
        shortfalls: Vec<Shortfall>,
    ) -> Self {
        let statement = VoteStatement {
            epoch: network.committee().epoch(),
            header,
            shortfalls: &shortfalls,
        };
        let signature = key.sign(VoteStatement::DOMAIN, &statement.message(network));
        Self {
            voter,
            signature,
            shortfalls: shortfalls.into(),
        }
    }

    /// Whether it accepts the transfer at `offset` in `run`.
    pub fn covers(&self, run: u16, offset: u16) -> bool {
        let found = self
            .shortfalls
            .binary_search_by_key(&run, |shortfall| shortfall.run);
        found
            .ok()
            .is_none_or(|at| offset < self.shortfalls[at].accepted)
    }

    /// Checks `votes`, in rising order of voter, against the batch that has `header`.
    pub fn verify_all(network: &Network, header: &Header, votes: &[Self]) -> Result<(), Invalid> {
        Self::claims(network, header, votes)?.check(network)
    }

    /// Checks all that [`Self::verify_all`] does but the signatures, and lists those.
    pub(crate) fn claims(
        network: &Network,
        header: &Header,
        votes: &[Self],
    ) -> Result<Claims, Invalid> {
        for Self { shortfalls, .. } in votes {
            require(
                shortfalls.is_sorted_by(|a, b| a.run < b.run),
                Invalid::Order,
            )?;
            require(
                shortfalls
                    .last()
                    .is_none_or(|last| last.run < header.leaves),
                Invalid::Size,
            )?;
        }

        let epoch = network.committee().epoch();
        let statements = votes.iter().map(|vote| {
            (
                vote.voter,
                VoteStatement {
                    epoch,
                    header,
                    shortfalls: &vote.shortfalls,
                },
                vote.signature,
            )
        });
        distinct_claims(network, statements)
    }
}

/// At least a quorum of votes on one batch.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Certificate {
    /// The batch.
    pub header: Header,
    /// The votes, in rising order of voter.
    pub votes: Vec<Vote>,
}

impl Certificate {
    /// Whether a quorum of the votes accepts the transfer at `offset` in `run`.
    pub fn covers(&self, network: &Network, run: u16, offset: u16) -> bool {
        self.votes
            .iter()
            .filter(|vote| vote.covers(run, offset))
            .count()
            >= network.quorum()
    }

    /// Checks all but the votes' signatures, and lists those.
    pub(crate) fn claims(&self, network: &Network) -> Result<Claims, Invalid> {
        require(self.votes.len() >= network.quorum(), Invalid::Quorum)?;
        Vote::claims(network, &self.header, &self.votes)
    }

    /// What the votes, at least a quorum of them, fail to certify: the shortfalls of the quorum as a whole.
    pub fn shortfalls(&self, network: &Network) -> Vec<Shortfall> {
        let spare = self.votes.len() - network.quorum();

        // Most votes refuse the same runs whole. Only `spare + 1` of those refusals can matter, so no more are sorted.
        let mut refusals = Vec::new();
        let mut all = Vec::new();
        for &shortfall in self.votes.iter().flat_map(|vote| vote.shortfalls.iter()) {
            let run = usize::from(shortfall.run);
            if refusals.len() <= run {
                refusals.resize(run + 1, 0_u32);
            }
            if refusals[run] as usize <= spare {
                refusals[run] += u32::from(shortfall.accepted == 0);
                all.push(shortfall);
            }
        }
        all.sort_unstable_by_key(|shortfall| (shortfall.run, shortfall.accepted));
        // A quorum remains if the `spare` votes that accept least of a run are set aside. The
        // shortest prefix among the rest is what that quorum covers.
        all.chunk_by(|a, b| a.run == b.run)
            .filter_map(|run| run.get(spare).copied())
            .collect()
    }
}

impl Verify for Certificate {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        self.claims(network)?.check(network)
    }
}

impl Batch {
    /// For each run, the leaves that remain after `shortfalls`. Some of the ranges may be empty.
    pub fn prefixes(&self, shortfalls: &[Shortfall]) -> impl Iterator<Item = Range<usize>> {
        let mut shortfalls = shortfalls.iter().peekable();
        self.runs().zip(0..).map(move |(leaves, run)| {
            match shortfalls.next_if(|short| short.run == run) {
                Some(short) => {
                    leaves.start..leaves.end.min(leaves.start + usize::from(short.accepted))
                }
                None => leaves,
            }
        })
    }
}
