//! Votes and certificates.
//!
//! A vote accepts a *prefix* of each run, and lists only the runs that it accepted in part or not at
//! all. A transfer is certified once a quorum of votes on one batch covers it. The votes need not match,
//! so no pattern of refusals can force a second round. A prefix, unlike a bit for each transfer, cannot
//! certify a transfer without those before it.

use crate::{
    Batch, Header, Invalid, Network, SecretKey, Statement, ValidatorId, Verify, VoteSignature, bls,
    verify::require,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range};
use utoipa::ToSchema;

/// A run that a vote did not accept whole.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Shortfall {
    /// The run's index in its batch.
    pub run: u16,
    /// The length of the prefix that was accepted.
    pub accepted: u16,
}

/// One validator's signature on a batch. The header travels beside it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Vote {
    /// Who voted.
    #[schema(value_type = u16)]
    pub voter: ValidatorId,
    /// What it did not accept, in rising order of run.
    pub shortfalls: Vec<Shortfall>,
    /// Its signature over the network, the epoch, the header and the shortfalls.
    pub signature: VoteSignature,
}

#[derive(BorshSerialize)]
struct Ballot<'a> {
    epoch: u64,
    header: &'a Header,
    shortfalls: &'a [Shortfall],
}

impl Statement for Ballot<'_> {
    const DOMAIN: &'static str = "lantern/vote";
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
        let signature = VoteSignature::new(key.for_votes(), &message(network, header, &shortfalls));
        Self { voter, signature, shortfalls }
    }

    /// Whether it accepts the transfer at `offset` in `run`.
    pub fn covers(&self, run: u16, offset: u16) -> bool {
        let found = self.shortfalls.binary_search_by_key(&run, |shortfall| shortfall.run);
        found.ok().is_none_or(|at| offset < self.shortfalls[at].accepted)
    }

    /// Checks `votes`, in rising order of voter, against the batch that has `header`.
    pub fn verify_all(network: &Network, header: &Header, votes: &[Self]) -> Result<(), Invalid> {
        check_shapes(network, header, votes)?;
        require(Self::sift(network, header, votes.iter()).len() == votes.len(), Invalid::Signature)
    }

    /// The voters of those of `votes` that are valid. Like votes are checked together, and one by one only
    /// if that fails.
    pub fn sift<'a>(
        network: &Network,
        header: &Header,
        votes: impl Iterator<Item = &'a Self>,
    ) -> Vec<ValidatorId> {
        let shaped = votes.filter(|vote| check_shapes(network, header, std::slice::from_ref(vote)).is_ok());
        let mut valid = Vec::new();
        for (shortfalls, votes) in groups(shaped) {
            let message = message(network, header, shortfalls);
            let signed = |vote: &Self| (network.vote_keys[usize::from(vote.voter)], vote.signature);
            let all: Vec<_> = votes.iter().map(|vote| signed(vote)).collect();
            let all_hold = bls::each_holds(&message, &all).is_some();
            let holds = |vote: &Self| {
                all_hold || (all.len() > 1 && bls::each_holds(&message, &[signed(vote)]).is_some())
            };
            valid.extend(votes.into_iter().filter(|vote| holds(vote)).map(|vote| vote.voter));
        }
        valid
    }
}

fn message(network: &Network, header: &Header, shortfalls: &[Shortfall]) -> Vec<u8> {
    Ballot { epoch: network.genesis().epoch, header, shortfalls }.message(network)
}

fn check_shapes(network: &Network, header: &Header, votes: &[Vote]) -> Result<(), Invalid> {
    require(votes.is_sorted_by(|a, b| a.voter < b.voter), Invalid::Order)?;
    for Vote { voter, shortfalls, .. } in votes {
        require(network.key(*voter).is_some(), Invalid::Signer)?;
        require(shortfalls.is_sorted_by(|a, b| a.run < b.run), Invalid::Order)?;
        require(shortfalls.last().is_none_or(|last| u32::from(last.run) < header.leaves), Invalid::Size)?;
    }
    Ok(())
}

/// The votes, grouped by their shortfalls.
fn groups<'a>(votes: impl Iterator<Item = &'a Vote>) -> Vec<(&'a [Shortfall], Vec<&'a Vote>)> {
    let mut groups: Vec<(&[Shortfall], Vec<_>)> = Vec::new();
    for vote in votes {
        match groups.iter_mut().find(|group| group.0 == vote.shortfalls) {
            Some(group) => group.1.push(vote),
            None => groups.push((&vote.shortfalls, vec![vote])),
        }
    }
    groups
}

/// A certificate's bytes: the header, each different list of shortfalls with a bitmap of its voters, and
/// one signature.
type Packed = (Header, Vec<(Vec<Shortfall>, Vec<u8>)>, VoteSignature);

impl BorshSerialize for Certificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let pack = |(shortfalls, votes): (&[Shortfall], Vec<&Vote>)| {
            let mut bitmap = Vec::new();
            for voter in votes.iter().map(|vote| usize::from(vote.voter)) {
                bitmap.resize(bitmap.len().max(voter / 8 + 1), 0u8);
                bitmap[voter / 8] |= 1 << (voter % 8);
            }
            (shortfalls.to_vec(), bitmap)
        };
        let packed: Packed =
            (self.header, groups(self.votes.iter()).into_iter().map(pack).collect(), self.signature());
        BorshSerialize::serialize(&packed, writer)
    }
}

impl BorshDeserialize for Certificate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, groups, mut signature) = Packed::deserialize_reader(reader)?;
        let mut votes = Vec::new();
        for (shortfalls, bitmap) in groups {
            let is_small = bitmap.len() <= 128 && votes.len() < 1024 && shortfalls.len() <= crate::MAX_BATCH;
            require(is_small, Invalid::Size).map_err(io::Error::other)?;
            for voter in (0..8 * bitmap.len()).filter(|voter| bitmap[voter / 8] >> (voter % 8) & 1 == 1) {
                let signature = std::mem::take(&mut signature);
                votes.push(Vote { voter: voter as u16, shortfalls: shortfalls.clone(), signature });
            }
        }
        votes.sort_by_key(|vote| vote.voter);
        Ok(Self { header, votes })
    }
}

/// At least a quorum of votes on one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    /// The batch.
    pub header: Header,
    /// The votes, in rising order of voter. Only the sum of their signatures matters.
    pub votes: Vec<Vote>,
}

impl Certificate {
    /// The same certificate, with its signatures added up once and for all.
    pub fn aggregated(mut self) -> Self {
        let mut sum = self.signature();
        self.votes.iter_mut().for_each(|vote| vote.signature = std::mem::take(&mut sum));
        self
    }

    fn signature(&self) -> VoteSignature {
        VoteSignature::sum(self.votes.iter().map(|vote| vote.signature))
    }

    /// Whether a quorum of the votes accepts the transfer at `offset` in `run`.
    pub fn covers(&self, network: &Network, run: u16, offset: u16) -> bool {
        self.votes.iter().filter(|vote| vote.covers(run, offset)).count() >= network.quorum()
    }

    /// What the votes, at least a quorum of them, fail to certify: the shortfalls of the quorum as a whole.
    pub fn shortfalls(&self, network: &Network) -> Vec<Shortfall> {
        let spare = self.votes.len() - network.quorum();
        let mut all: Vec<_> = self.votes.iter().flat_map(|vote| &vote.shortfalls).copied().collect();
        all.sort_unstable_by_key(|shortfall| (shortfall.run, shortfall.accepted));
        // A quorum remains after the `spare` stingiest votes are set aside, and no more can be.
        all.chunk_by(|a, b| a.run == b.run).filter_map(|run| run.get(spare).copied()).collect()
    }
}

impl Verify for Certificate {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        require(self.votes.len() >= network.quorum(), Invalid::Quorum)?;
        check_shapes(network, &self.header, &self.votes)?;
        let claim = |(shortfalls, votes): (_, Vec<&Vote>)| {
            let keys = votes.iter().map(|vote| &network.vote_keys[usize::from(vote.voter)]).collect();
            (message(network, &self.header, shortfalls), keys)
        };
        let claims: Vec<_> = groups(self.votes.iter()).into_iter().map(claim).collect();
        self.signature().holds(&claims).ok_or(Invalid::Signature)
    }
}

impl Batch {
    /// For each run, the leaves that remain after `shortfalls`. Some of the ranges may be empty.
    pub fn prefixes(&self, shortfalls: &[Shortfall]) -> impl Iterator<Item = Range<usize>> {
        let mut shortfalls = shortfalls.iter().peekable();
        self.runs().zip(0..).map(move |(leaves, run)| match shortfalls.next_if(|short| short.run == run) {
            Some(short) => leaves.start..leaves.end.min(leaves.start + usize::from(short.accepted)),
            None => leaves,
        })
    }
}
