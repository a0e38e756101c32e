//! A network, as one process knows it: a valid genesis, and the rosters that have opened since.
//!
//! With `n` validators, `f = (n - 1) / 3` may be Byzantine, and a quorum is `n - f`. Any two
//! quorums then share at least `f + 1` validators, so at least one honest one. Every promise rests
//! on that.

mod known;

#[cfg(feature = "fast")]
use crate::crypto::fast;
use crate::{
    Address, Backend, Claim, Committee, Digest, Generation, Genesis, Invalid, Millis, Parameters,
    Protocol, Rosters, ValidatorId, crypto::tag, encode, genesis::MAX_ASSET, invalid::require,
    signature_cache::SignatureCache,
};
use known::{Keeper, Known};
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

/// A valid genesis, its id and the rosters that are known: all that it takes to verify anything.
#[derive(Clone, Debug)]
pub struct Network {
    genesis: Genesis,
    id: Digest,
    known: Arc<Known>,
    backend: Backend,
    signature_cache: Option<Arc<SignatureCache>>,
    #[cfg(feature = "fast")]
    tables: Arc<fast::Tables>,
    /// The newest version of the rules that is known to be open.
    known_protocol: Arc<AtomicU32>,
}

impl Network {
    /// Checks `genesis`, and derives its id.
    pub fn new(genesis: Genesis) -> Result<Self, Invalid> {
        require(genesis.version == Genesis::VERSION, Invalid::Version)?;
        let committee = Committee::new(genesis.epoch, genesis.validators.clone())?;

        let Parameters {
            skew_ms,
            delay_ms,
            checkpoint_turn_ms,
            chunk_accounts,
            ..
        } = genesis.parameters;
        let spans = [skew_ms, delay_ms, checkpoint_turn_ms];
        require(
            spans.iter().all(|span| (1..=3_600_000).contains(span)),
            Invalid::Parameter,
        )?;
        require(
            (1..=65_536).contains(&chunk_accounts) && genesis.decimals <= 18,
            Invalid::Parameter,
        )?;

        let asset = genesis.asset.as_bytes();
        require(
            asset.len() <= MAX_ASSET && asset.iter().all(u8::is_ascii_alphanumeric),
            Invalid::Parameter,
        )?;

        // With no reserve, accounts and locks are free, and anyone could fill every validator's disk.
        require(
            genesis.test || genesis.parameters.reserve > 0,
            Invalid::Parameter,
        )?;
        let id = Digest::of(&[tag::GENESIS, &encode(&genesis)]);
        let rosters = Rosters::founded(id, genesis.protocol(), committee.into());
        Ok(Self {
            id,
            known_protocol: Arc::new(genesis.protocol().0.into()),
            genesis,
            known: Known::new(rosters).into(),
            backend: Backend::default(),
            signature_cache: None,
            #[cfg(feature = "fast")]
            tables: Arc::default(),
        })
    }

    /// The same network, with signatures checked by `backend`.
    pub fn with_backend(self, backend: Backend) -> Self {
        Self { backend, ..self }
    }

    /// The same network, remembering up to `signatures` good ones, at eight bytes each.
    pub fn with_signature_cache(self, signatures: usize) -> Self {
        Self {
            signature_cache: Some(Arc::new(SignatureCache::new(signatures))),
            ..self
        }
    }

    /// Whether every one of `claims` holds, each under its own domain.
    pub(crate) fn holds(&self, claims: &[(&str, Claim<'_>)]) -> bool {
        match &self.signature_cache {
            Some(signature_cache) => signature_cache.verify(claims, |new| self.check(new)),
            None => self.check(claims),
        }
    }

    /// Votes and the answers to reads come one at a time, and none may wait for another. So validators' keys have tables.
    fn check(&self, claims: &[(&str, Claim<'_>)]) -> bool {
        #[cfg(feature = "fast")]
        if self.backend == Backend::Fast
            && (1..=fast::Tables::WORTH_IT_UP_TO).contains(&claims.len())
            && (claims.iter()).all(|(_, claim)| self.committee().validator(claim.signer).is_some())
            && let Some(verdict) = fast::verify_by_tables(claims, &self.tables)
        {
            return verdict;
        }
        self.backend.verify_mixed(claims)
    }

    /// The hash of the genesis. Every signature covers it.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The founding document.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Whether validators are known to vote for openings, so that a frozen account can thaw. Where the genesis does not say so,
    /// a client [learns](Self::follow) it from a roster. Validators and gateways do not start until their folder shows it.
    pub fn thaws(&self) -> bool {
        self.protocol() >= Protocol::THAWS
    }

    /// The newest version of the rules that is known to be open.
    pub fn protocol(&self) -> Protocol {
        Protocol(self.known_protocol.load(Relaxed))
    }

    /// Takes in the open `rosters`, which the caller has verified, and so their committees. Clones of this network learn them too.
    pub fn follow(&self, rosters: &Rosters) {
        self.known.follow(self, rosters);
        (self.known_protocol).fetch_max(rosters.protocol().0, Relaxed);
    }

    /// From now on, `keep` is given the chain whenever that grows, and before anything is verified by it. It should save that, so
    /// that no later start knows less, and must teach this network nothing. One that is loaded from a folder does so already.
    pub fn keep_rosters_with(&self, keep: impl Fn(&Self, &Rosters) + Send + 'static) {
        self.known.set_keeper(Keeper(Box::new(keep)));
    }

    /// The open rosters that it has taken in.
    pub fn rosters(&self) -> Arc<Rosters> {
        self.known.rosters()
    }

    /// The chain of rosters as the genesis began it.
    pub(crate) fn founding_rosters(&self) -> Rosters {
        let founders = self.committees().next().expect("there are the founders");
        Rosters::founded(self.id, self.genesis.protocol(), founders.clone())
    }

    /// The same network, for a process that knows only the genesis. What either learns, the other does not.
    pub fn at_genesis(&self) -> Self {
        Self {
            known: Known::new(self.founding_rosters()).into(),
            known_protocol: Arc::new(self.genesis.protocol().0.into()),
            ..self.clone()
        }
    }

    /// The same network, with all that it knows. What either learns from now on, the other does not, and the copy keeps nothing.
    pub fn apart(&self) -> Self {
        let copy = self.at_genesis();
        copy.follow(&self.rosters());
        copy
    }

    /// The newest committee that is known.
    pub fn committee(&self) -> &Committee {
        self.committees().last().expect("there are the founders")
    }

    /// Every committee that is known, from that of the genesis on.
    pub fn committees(&self) -> impl Iterator<Item = &Arc<Committee>> {
        self.known.committees()
    }

    /// The committee that the roster with this `number` formed. That of the genesis is 0.
    pub fn committee_numbered(&self, number: u16) -> Result<&Committee, Invalid> {
        let found = self.committees().find(|it| it.number() == number);
        found.map(Arc::as_ref).ok_or(Invalid::Committee)
    }

    /// Checks that no later committee is known than the one with this `number`. What a quorum once certified stays true. But what
    /// it says of the present counts only until then, since retired keys may fall into any hands.
    pub fn check_is_newest(&self, number: u16) -> Result<(), Invalid> {
        self.committee_numbered(number)?;
        require(number == self.committee().number(), Invalid::Replaced)
    }

    /// Whether so many keys of the committee with this `number` have been replaced that they and `f` liars are a quorum. Those
    /// may be in any hands, so no honest validator need have seen what it signed.
    pub fn could_be_forged(&self, number: u16) -> bool {
        self.committee_numbered(number).is_ok_and(|signers| {
            signers.differences(self.committee()).len() + self.faults() >= self.quorum()
        })
    }

    /// The key of `seat` in the committee with this `number`.
    pub(crate) fn key_in(&self, number: u16, seat: ValidatorId) -> Result<&Address, Invalid> {
        let committee = self.committee_numbered(number)?;
        committee.key(seat).ok_or(Invalid::Signer)
    }

    /// The key that `seat` had after so many others.
    pub(crate) fn key_of_generation(
        &self,
        seat: ValidatorId,
        generation: Generation,
    ) -> Result<&Address, Invalid> {
        require(self.validators().contains(&seat), Invalid::Signer)?;
        let key = self.committee().key_of_generation(seat, generation);
        key.ok_or(Invalid::Committee)
    }

    /// The parameters.
    #[inline]
    pub fn parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    /// `n`, the number of validators.
    pub fn size(&self) -> usize {
        self.genesis.validators.len()
    }

    /// `f`, how many validators may be Byzantine.
    pub fn faults(&self) -> usize {
        (self.size() - 1) / 3
    }

    /// `n - f`, how many validators it takes to certify anything.
    pub fn quorum(&self) -> usize {
        self.size() - self.faults()
    }

    /// Every validator's id.
    pub fn validators(&self) -> std::ops::Range<ValidatorId> {
        0..self.size() as ValidatorId
    }

    /// A pseudo-random validator, the same for everyone who gives the same arguments. A plain
    /// rotation would let Byzantine validators with adjacent ids hold many turns in a row.
    pub fn draw(&self, purpose: &str, turn: u64, draw: u8) -> ValidatorId {
        let Digest([a, b, c, d, ..]) =
            Digest::of(&[b"draw", &encode(&(self.id(), purpose, turn, draw))]);
        (u32::from_le_bytes([a, b, c, d]) as usize % self.size()) as ValidatorId
    }

    /// Whose `turn` it is. Each round of `n` turns is a new shuffle of the committee, so
    /// no more than `2f` turns in a row can fall to Byzantine validators.
    pub fn rota(&self, turn: u64) -> ValidatorId {
        let size = self.size() as u64;
        let mut order = Vec::from_iter(self.validators());
        let round = (turn / size).to_le_bytes();
        order
            .sort_by_cached_key(|id| Digest::of(&[b"deal", &self.id.0, &round, &id.to_le_bytes()]));
        order[(turn % size) as usize]
    }

    /// Who may propose a cut at `time`, if anyone, and from when. Cuts come only at the start of a turn, so
    /// that the slowest signer has the rest of it. Two backup proposers follow, in case no cut has come.
    pub fn proposer(&self, time: Millis) -> Option<(ValidatorId, Millis)> {
        const PROPOSERS: u64 = 3;
        let length = self.parameters().checkpoint_turn_ms;
        let moment = (self.parameters().cut_margin() / PROPOSERS).max(1);
        let rank = time % length / moment;
        let from = time - time % length + rank * moment;
        match rank {
            0 => Some((self.rota(time / length), from)),
            1..PROPOSERS => Some((self.draw("checkpoint", time / length, rank as u8), from)),
            _ => None,
        }
    }
}
