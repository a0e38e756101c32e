//! The chain of rosters, as validators, gateways and clients all keep it.

use super::{Descriptor, ProvedRoster, Rank, Roster, Step};
use crate::{
    Address, Committee, Digest, Invalid, Network, Protocol, ValidatorId, verify::require,
    wire::VERSIONS,
};
use std::sync::Arc;

/// Every roster that has opened, and the best proof for the next. It takes only what extends it.
#[derive(Clone, Debug)]
pub struct Rosters {
    network: Arc<Network>,
    /// The founders, and one more for each open roster that changed a key.
    committees: Vec<Arc<Committee>>,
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
            network: network.at_genesis().into(),
            committees: vec![network.founders().clone()],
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

    /// Every committee so far, oldest first.
    pub fn committees(&self) -> &[Arc<Committee>] {
        &self.committees
    }

    /// The newest of them.
    pub fn committee(&self) -> &Arc<Committee> {
        self.committees.last().expect("the founders are there")
    }

    /// The seat that `key` holds, or once held.
    pub fn seat_of(&self, key: &Address) -> Option<ValidatorId> {
        self.committees.iter().find_map(|it| it.validator(key))
    }

    /// Whether a roster that changes keys is final, and has yet to open.
    pub fn is_handing_over(&self) -> bool {
        let decided = self.next().filter(|next| next.step == Step::Commit);
        decided.is_some_and(|it| it.roster.newcomers(self.committee()).next().is_some())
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
    /// One that knows nothing of lanes would answer reads without their payments. So it is cut off, and can follow no quorum.
    /// That begins at finality, so a quorum has cut it off before any lane can open.
    pub fn oldest_validator(&self) -> u8 {
        match self.final_protocol() >= Protocol::THAWS {
            true => 5,
            false => VERSIONS.writes,
        }
    }

    /// Where open rosters have put the validator with this `key`, newest first.
    pub fn endpoints(&self, key: Address) -> impl Iterator<Item = &str> {
        let descriptors = (self.open.iter().rev()).flat_map(|proved| &proved.roster.descriptors);
        let own = descriptors.filter(move |descriptor| descriptor.member.key == key);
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
            && self.succession(roster).is_ok()
    }

    /// The committee that `roster` would bring in, if it changes keys. It may change `f`, and no key ever returns.
    pub fn succession(&self, roster: &Roster) -> Result<Option<Committee>, Invalid> {
        let (mut members, mut changes) = (self.committee().members().to_vec(), 0);
        for Descriptor { seat, member, .. } in &roster.descriptors {
            let holder = members.get_mut(usize::from(*seat)).ok_or(Invalid::Signer)?;
            if holder != member {
                require(self.seat_of(&member.key).is_none(), Invalid::Order)?;
                require(Descriptor::is_name(&member.name), Invalid::Encoding)?;
                holder.clone_from(member);
                changes += 1;
            }
        }
        if changes == 0 {
            return Ok(None);
        }

        require(changes <= self.network.faults(), Invalid::Size)?;
        // That version cuts off the validators that know nothing of rosters.
        require(roster.protocol >= Protocol::THAWS, Invalid::Version)?;
        let committee = Committee::new(self.committee().epoch(), members)?;
        Ok(Some(committee.named(roster.number, roster.id())))
    }

    /// Verifies a proof and takes it in, if it moves the chain on. Returns whether it did.
    pub fn learn(&mut self, proved: ProvedRoster) -> bool {
        self.take(proved).is_ok()
    }

    fn take(&mut self, proved: ProvedRoster) -> Result<(), Invalid> {
        let is_next = proved.rank() > self.rank() && self.admits(&proved.roster);
        require(is_next, Invalid::Order)?;
        proved.verify_by(&self.network, self.committee())?;

        if proved.step == Step::Open {
            let successors = self.succession(&proved.roster)?;
            self.committees.extend(successors.map(Arc::new));
            (self.id, self.protocol) = (proved.roster.id(), proved.roster.protocol);
            self.open.push(proved);
            self.next = None;
        } else {
            self.next = Some(proved);
        }
        Ok(())
    }

    /// Verifies and takes in each of `list`, which must be the open rosters that come next.
    pub fn extend(&mut self, list: Vec<ProvedRoster>) -> Result<(), Invalid> {
        list.into_iter().try_for_each(|proved| {
            require(proved.step == Step::Open, Invalid::Order)?;
            self.take(proved)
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
