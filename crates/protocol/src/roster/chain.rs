//! The chain of rosters, as validators, gateways and clients all keep it.

use super::{ProvedRoster, Rank, Roster, Step};
use crate::{Digest, Invalid, Network, Protocol, Verify as _, verify::require, wire::VERSIONS};

/// Every roster that has opened, and the best proof for the next. It takes only what extends it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rosters {
    open: Vec<ProvedRoster>,
    next: Option<ProvedRoster>,
    /// Of the newest that is open.
    id: Digest,
    protocol: Protocol,
}

impl Rosters {
    /// The genesis alone.
    pub fn new(network: &Network) -> Self {
        Self {
            open: Vec::new(),
            next: None,
            id: network.id(),
            protocol: network.genesis().protocol(),
        }
    }

    /// The rosters that have opened, from roster 1 on.
    pub fn open(&self) -> &[ProvedRoster] {
        &self.open
    }

    /// The latest bond for the next roster, or the proof that it is final.
    pub fn next(&self) -> Option<&ProvedRoster> {
        self.next.as_ref()
    }

    /// The proof with the highest rank.
    pub fn latest(&self) -> Option<&ProvedRoster> {
        self.next().or(self.open.last())
    }

    /// How far it has got.
    pub fn rank(&self) -> Rank {
        self.latest().map_or(Rank::open(0), ProvedRoster::rank)
    }

    /// The number of the newest open roster.
    pub fn number(&self) -> u16 {
        self.open.last().map_or(0, |last| last.roster.number)
    }

    /// Its id.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// Its version of the rules.
    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// The version of the newest final roster, open or not.
    pub fn final_protocol(&self) -> Protocol {
        let last = self.next().filter(|next| next.step == Step::Commit);
        last.map_or(self.protocol, |last| last.roster.protocol)
    }

    /// The oldest version of the wire that a validator may speak.
    ///
    /// One that cannot read the next rules' messages is cut off, and can follow no quorum. That begins at finality, so a
    /// quorum has cut it off before those rules apply.
    pub fn oldest_validator(&self) -> u8 {
        match self.final_protocol() >= Protocol::LINEUPS {
            true => 6,
            false => VERSIONS.writes,
        }
    }

    /// Where open rosters have put `seat`, newest first.
    pub fn endpoints(&self, seat: u16) -> impl Iterator<Item = &str> {
        let descriptors = (self.open.iter().rev()).flat_map(|proved| &proved.roster.descriptors);
        let own = descriptors.filter(move |descriptor| descriptor.seat == seat);
        own.map(|descriptor| descriptor.endpoint.as_str())
    }

    /// The first page of what a chain of that `rank` lacks.
    pub fn page_after(&self, rank: Rank) -> Vec<ProvedRoster> {
        let known = self.open.partition_point(|proved| proved.rank() <= rank);
        let next = self.next().filter(|next| next.rank() > rank);
        let lacking = self.open[known..].iter().chain(next);
        lacking.take(ProvedRoster::PAGE).cloned().collect()
    }

    /// Whether `roster` may follow the newest open one.
    pub fn admits(&self, roster: &Roster) -> bool {
        usize::from(roster.number) == self.open.len() + 1
            && roster.previous == self.id
            && roster.protocol >= self.protocol
    }

    /// Takes in a proof, which the caller has verified. Returns whether that moved the chain on.
    pub fn learn(&mut self, proved: ProvedRoster) -> bool {
        if proved.rank() <= self.rank() || !self.admits(&proved.roster) {
            return false;
        }
        if proved.step == Step::Open {
            (self.id, self.protocol) = (proved.roster.id(), proved.roster.protocol);
            self.open.push(proved);
            self.next = None;
        } else {
            self.next = Some(proved);
        }
        true
    }

    /// Verifies and takes in each of `list`, which must be the open rosters that come next.
    pub fn extend(&mut self, network: &Network, list: Vec<ProvedRoster>) -> Result<(), Invalid> {
        list.into_iter().try_for_each(|proved| {
            proved.verify(network)?;
            require(
                proved.step == Step::Open && self.learn(proved),
                Invalid::Order,
            )
        })
    }

    /// As [`Self::learn`], for each of a page.
    pub fn learn_all(&mut self, page: impl IntoIterator<Item = ProvedRoster>) -> bool {
        let before = self.rank();
        for proved in page {
            self.learn(proved);
        }
        self.rank() > before
    }
}
