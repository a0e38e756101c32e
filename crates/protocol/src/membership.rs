//! Signing and checking what is said of who holds the seats: lives, lineups and rosters.
//!
//! Other types have their checks beside them. A [`Network`] is made of these, and every check takes a network.

use crate::{
    Address, Ballot, Claim, Descriptor, Digest, Invalid, Life, Lineup, Member, Network,
    ProvedRoster, Roster, Rosters, SecretKey, Signature, Statement, Step, ValidatorId, Verify,
    claims::Claims, encode, invalid::require, verify::verify_distinct,
};

impl Statement for Life {
    const DOMAIN: &'static str = "lantern/life";

    fn key<'a>(&self, network: &'a Network, signer: ValidatorId) -> Result<&'a Address, Invalid> {
        network.key_of_generation(signer, self.generation())
    }
}

/// This checks that it could be anyone's. Only a validator's floors say whether that validator may sign under it.
impl Verify for Lineup {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        if self.is_zero() {
            return Ok(());
        }
        let committee = network.committee_numbered(self.committee())?;
        require(self.lives().len() == network.size(), Invalid::Size)?;
        let is_own = |seat| self.life(seat).generation() == committee.generation(seat);
        require(network.validators().all(is_own), Invalid::Signer)
    }
}

impl Descriptor {
    const DOMAIN: &str = "lantern/seat";

    /// Says that the validator with `key` is at `endpoint`, for the roster that follows the one with the id `previous`.
    pub fn new(
        network: &Network,
        key: &SecretKey,
        previous: Digest,
        endpoint: &str,
    ) -> Result<Self, Invalid> {
        let committee = network.committee();
        let seat = committee.validator(&key.address()).ok_or(Invalid::Signer)?;
        let name = &committee.members()[usize::from(seat)].name;
        Self::taking(seat, name, network, key, previous, endpoint)
    }

    /// The same, for a `key` that is to take `seat` under this `name`.
    pub fn taking(
        seat: ValidatorId,
        name: &str,
        network: &Network,
        key: &SecretKey,
        previous: Digest,
        endpoint: &str,
    ) -> Result<Self, Invalid> {
        require(Self::is_endpoint(endpoint), Invalid::Encoding)?;
        let mut descriptor = Self {
            seat,
            member: Member {
                name: name.into(),
                key: key.address(),
            },
            endpoint: endpoint.into(),
            extension: String::new(),
            signature: Signature::default(),
        };
        descriptor.signature = key.sign(Self::DOMAIN, &descriptor.message(network, previous));
        Ok(descriptor)
    }

    fn message(&self, network: &Network, previous: Digest) -> Vec<u8> {
        let fields = (self.seat, &self.member, &self.endpoint, &self.extension);
        encode(&(network.id(), previous, fields))
    }
}

/// This checks the descriptors. Only [`Rosters`] can tell whether it comes next, and whether their keys may have those seats.
impl Verify for Roster {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        let descriptors = &self.descriptors;
        require(descriptors.len() <= Self::MAX_DESCRIPTORS, Invalid::Size)?;
        let is_in_order = descriptors.is_sorted_by(|a, b| a.seat < b.seat);
        require(is_in_order, Invalid::Order)?;

        let mut claims = Claims::default();
        for descriptor in descriptors {
            require(
                network.validators().contains(&descriptor.seat),
                Invalid::Signer,
            )?;
            require(!descriptor.member.key.is_weak(), Invalid::WeakKey)?;
            let is_short = descriptor.extension.len() <= Descriptor::MAX_TEXT;
            require(is_short, Invalid::Size)?;
            let has_endpoint = Descriptor::is_endpoint(&descriptor.endpoint);
            require(has_endpoint, Invalid::Encoding)?;

            let claim = Claim {
                signer: &descriptor.member.key,
                message: &descriptor.message(network, self.previous),
                signature: &descriptor.signature,
            };
            claims.push(Descriptor::DOMAIN, claim);
        }
        claims.check(network)
    }
}

impl Statement for Ballot {
    const DOMAIN: &'static str = "lantern/ballot";

    fn committee(&self) -> u16 {
        self.lineup.committee
    }
}

impl Verify for ProvedRoster {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        require(self.signatures.len() >= network.quorum(), Invalid::Quorum)?;
        let ballot = Ballot {
            lineup: self.lineup,
            ..self.roster.ballot(self.turn, self.step)
        };
        ballot.check_fields()?;
        let signed = (self.signatures.iter()).map(|one| (one.signer, ballot, one.signature));
        verify_distinct(network, signed)?;
        self.roster.verify(network)
    }
}

impl Rosters {
    /// The genesis alone.
    pub fn new(network: &Network) -> Self {
        network.founding_rosters()
    }

    /// Verifies and takes in each of `list`, which must be the open rosters that come next. The `network` follows them.
    pub fn extend(&mut self, network: &Network, list: Vec<ProvedRoster>) -> Result<(), Invalid> {
        list.into_iter().try_for_each(|proved| {
            proved.verify(network)?;
            let is_next = proved.step == Step::Open && self.learn(proved);
            require(is_next, Invalid::Order).map(|()| network.follow(self))
        })
    }
}

impl Network {
    /// Verifies and takes in those of `list` that it lacks, which must be the open rosters that come next.
    pub fn learn(&self, mut list: Vec<ProvedRoster>) -> Result<(), Invalid> {
        let mut rosters = Rosters::clone(&self.rosters());
        list.retain(|proved| proved.roster.number > rosters.number());
        rosters.extend(self, list)
    }

    /// [Learns](Self::learn) from the `page` that a server gave for the rosters `after` a number. Returns how many of those it held.
    pub fn learn_page(&self, after: u16, mut page: Vec<ProvedRoster>) -> Result<usize, Invalid> {
        page.truncate(ProvedRoster::PAGE);
        page.retain(|proved| proved.step == Step::Open && proved.roster.number > after);
        let count = page.len();
        self.learn(page).map(|()| count)
    }
}
