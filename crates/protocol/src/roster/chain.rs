//! The chain of rosters, as validators, gateways and clients all keep it.

use super::{ProvedRoster, Rank, Roster, Step};
use crate::{Committee, Descriptor, Digest, Protocol};
use std::sync::Arc;

/// Why a roster may not follow the newest open one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Misfit {
    #[error("it does not follow the roster that is open")]
    Place,
    #[error("the version of the rules never falls")]
    Protocol,
    #[error("a key can change only once version 2 of the rules is open")]
    NoLineups,
    #[error("one roster can change at most {0} keys, since the others must admit the new ones")]
    TooManyKeys(usize),
    #[error("a name changes only with its key, and is then up to 512 bytes of plain text")]
    Name,
    #[error("a new key must never have held a seat, and no seat can have over 128")]
    Key,
}

/// Every roster that has opened, and the best proof for the next. It takes only what extends it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rosters {
    open: Vec<ProvedRoster>,
    next: Option<ProvedRoster>,
    /// Of the newest that is open.
    id: Digest,
    protocol: Protocol,
    committee: Arc<Committee>,
}

impl Rosters {
    pub(crate) fn founded(id: Digest, protocol: Protocol, committee: Arc<Committee>) -> Self {
        Self {
            open: Vec::new(),
            next: None,
            id,
            protocol,
            committee,
        }
    }

    /// Who holds the seats, by the open rosters.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Those of the descriptors of `roster`, which comes next, that change a key.
    pub fn newcomers<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a Descriptor> {
        let is_new = |it: &&Descriptor| self.committee.key(it.seat) != Some(&it.member.key);
        roster.descriptors.iter().filter(is_new)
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

    /// The same, but only as far as one committee has signed. The holder of that chain can verify all of it at once.
    pub fn verifiable_after(&self, rank: Rank) -> Vec<ProvedRoster> {
        let mut page = self.page_after(rank);
        let first = page.first().map(|proved| proved.lineup.committee);
        page.retain(|proved| Some(proved.lineup.committee) == first);
        page
    }

    /// Whether `roster` may follow the newest open one.
    pub fn admits(&self, roster: &Roster) -> bool {
        self.committee_after(roster).is_ok()
    }

    /// Who would hold the seats if `roster` opened next.
    pub fn committee_after(&self, roster: &Roster) -> Result<Arc<Committee>, Misfit> {
        let check = |is_so: bool, misfit| is_so.then_some(()).ok_or(misfit);
        let is_next = usize::from(roster.number) == self.open.len() + 1;
        check(is_next && roster.previous == self.id, Misfit::Place)?;
        check(roster.protocol >= self.protocol, Misfit::Protocol)?;

        let members = self.committee.members();
        let has_name = |it: &Descriptor| match members.get(usize::from(it.seat)) {
            Some(held) if held.key == it.member.key => held.name == it.member.name,
            _ => Descriptor::is_name(&it.member.name),
        };
        check(roster.descriptors.iter().all(has_name), Misfit::Name)?;

        let (changed, faults) = (self.newcomers(roster).count(), (members.len() - 1) / 3);
        if changed == 0 {
            return Ok(self.committee.clone());
        }
        check(self.protocol >= Protocol::LINEUPS, Misfit::NoLineups)?;
        check(changed <= faults, Misfit::TooManyKeys(faults))?;
        let newcomers = self.newcomers(roster).map(|it| (it.seat, &it.member));
        let next = self.committee.with(roster.number, newcomers);
        next.map(Arc::new).ok_or(Misfit::Key)
    }

    /// Takes in a proof, which the caller has verified. Returns whether that moved the chain on.
    pub fn learn(&mut self, proved: ProvedRoster) -> bool {
        // Only the committee in office chooses the next roster. Keys that it has replaced may be in any hands.
        if proved.rank() <= self.rank() || proved.lineup.committee != self.committee.number() {
            return false;
        }
        let Ok(committee) = self.committee_after(&proved.roster) else {
            return false;
        };
        if proved.step == Step::Open {
            self.committee = committee;
            (self.id, self.protocol) = (proved.roster.id(), proved.roster.protocol);
            self.open.push(proved);
            self.next = None;
        } else {
            self.next = Some(proved);
        }
        true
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
