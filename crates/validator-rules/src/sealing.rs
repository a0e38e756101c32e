//! Seals: how news that one validator has let in reaches those whose gates keep it out (`replica/gate.rs`).
//!
//! 1. A peer that has only noted some entries of our feed says which of their runs it *wants*.
//! 2. We read those from our log, and *offer* them, bare, to everyone. We have one offer open at a time.
//! 3. Each peer checks that they are certified (`follow/checks.rs`), and signs.
//! 4. A quorum's signatures make a *seal*, which we send to everyone. It is a certified batch like any other, with a receipt for
//!    each transfer, but passes the gate.
//!
//! A Byzantine validator can have its own stock sealed, and show the seal to one peer just before a cut. So nobody signs a maker's
//! next offer until it holds all of the last, or that is stale. Any two quorums share an honest signer, so each maker can keep
//! only one fresh seal to itself.
//!
//! All of this goes on in every phase, since a validator may need a seal in order to join.

use super::{
    caller::Return,
    disk::DiskPressure,
    event::Event,
    follow::Follower,
    interface::Audience,
    jobs::{Gathered, Job, WantedLeaves},
    net::Net,
    replica::Replica,
    tuning::{fetching::FETCH_TIMEOUT, gate::SEALED_PER_MILLI},
};
use lantern_protocol::{
    Batch, Certificate, Entry, EntryId, Header, SealOffer, Signature, Transfer, ValidatorId, Vote,
    wire::{Reply, Request},
};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Idle,
    /// Reading the log.
    Gathering,
    Offered(Box<Offered>),
}

#[derive(Debug)]
struct Offered {
    offer: SealOffer,
    leaves: WantedLeaves,
    batch: Batch,
    signatures: BTreeMap<ValidatorId, Vote>,
    repeat_at: Instant,
}

/// The last offer of one maker's that we signed.
#[derive(Debug)]
struct LastSigned {
    header: Header,
    vote: Vote,
    /// Those of its transfers that we may not hold yet.
    awaited: Vec<Transfer>,
    next_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Sealer {
    wants: BTreeMap<ValidatorId, WantedLeaves>,
    /// The peer whose want was served last.
    served: ValidatorId,
    /// When a want that only Byzantine peers may have can next be served.
    doubtful_at: Instant,
    stage: Stage,
    /// What we have just sealed. A want of it has most likely crossed the seal. If the want lasts, the seal was lost.
    just_sealed: VecDeque<(Instant, WantedLeaves)>,
    signed: BTreeMap<ValidatorId, LastSigned>,
    /// The way back to each maker, by which its last offer came.
    makers: BTreeMap<ValidatorId, Return>,
}

/// Making seals.
impl Sealer {
    pub fn tick(&mut self, replica: &Replica, net: &mut Net, follower: &mut Follower) {
        let now = replica.now().steady;
        self.sign_checked(replica, net, follower);
        while self
            .just_sealed
            .pop_front_if(|(at, _)| now >= *at + FETCH_TIMEOUT)
            .is_some()
        {}

        match &mut self.stage {
            Stage::Idle => self.serve_next_want(replica, net),
            Stage::Offered(open) if !replica.is_seal_fresh(open.batch.header().issued) => {
                self.stage = Stage::Idle;
            }
            Stage::Offered(open) if now >= open.repeat_at => {
                open.repeat_at = now + FETCH_TIMEOUT;
                let has_not_signed = |peer: &_| !open.signatures.contains_key(peer);
                for peer in replica.others().filter(has_not_signed) {
                    net.tell(
                        replica,
                        Audience::One(peer),
                        Request::OfferSeal(open.offer.clone()),
                    );
                }
            }
            Stage::Gathering | Stage::Offered(_) => {}
        }
    }

    pub fn on_want(
        &mut self,
        replica: &Replica,
        peer: ValidatorId,
        entries: Vec<(EntryId, Vec<u16>)>,
    ) {
        if !replica.is_gated() {
            return;
        }
        let listed = entries.into_iter().filter_map(|(id, mut leaves)| {
            leaves.sort_unstable();
            Some((replica.feed().record_of(&id)?, (id, leaves)))
        });
        let mut want = listed.collect();
        for (_, sealed) in &self.just_sealed {
            subtract(&mut want, sealed);
        }
        self.wants.insert(peer, want);
    }

    /// Serves peers in rotation. Each offer may have every peer fetch its entries, so what only `f` of them want is served slowly,
    /// unless a checkpoint may be waiting for it.
    fn serve_next_want(&mut self, replica: &Replica, net: &mut Net) {
        self.wants.retain(|_, want| !want.is_empty());
        let serves_any = replica.overdue_turns() > 0 || replica.now().steady >= self.doubtful_at;
        let is_shared = |index| {
            let wanting = self.wants.values().filter(|want| want.contains_key(index));
            wanting.count() > replica.network().faults()
        };
        let mut rotation =
            (self.wants.range(self.served + 1..)).chain(self.wants.range(..=self.served));
        if let Some((&peer, want)) =
            rotation.find(|(_, want)| serves_any || want.keys().take(1).any(is_shared))
        {
            self.served = peer;
            self.stage = Stage::Gathering;
            net.start_job(replica, Job::gather(want.clone()));
        }
    }

    pub fn on_gathered(&mut self, replica: &Replica, net: &mut Net, gathered: Gathered) {
        let Gathered {
            leaves,
            runs,
            bytes,
        } = gathered;
        let now = replica.now();
        self.doubtful_at = now.steady + time_for(replica, bytes);
        self.stage = Stage::Idle;
        self.wants
            .values_mut()
            .for_each(|want| subtract(want, &leaves));

        let proven = runs.values().map(|(_, run)| run);
        let Ok((batch, ours)) = replica.safety().sign_seal(now.wall.0, proven) else {
            // None of what was wanted is in the log.
            return;
        };
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for (id, run) in runs.values() {
            parts.entry(*id).or_default().extend(run.transfers());
        }
        let offer = SealOffer {
            issued: now.wall.0,
            parts: parts.into_iter().collect(),
        };
        net.tell(replica, Audience::All, Request::OfferSeal(offer.clone()));
        self.stage = Stage::Offered(Box::new(Offered {
            offer,
            leaves,
            batch,
            signatures: [(ours.voter, ours)].into(),
            repeat_at: now.steady + FETCH_TIMEOUT,
        }));
    }

    pub fn on_signature(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        header: Header,
        vote: Vote,
    ) {
        let mut open = match std::mem::take(&mut self.stage) {
            Stage::Offered(open) if open.batch.header() == header && vote.shortfalls.is_empty() => {
                open
            }
            other => return self.stage = other,
        };
        open.signatures.insert(vote.voter, vote);
        if open.signatures.len() < replica.network().quorum() {
            return self.stage = Stage::Offered(open);
        }

        let votes = open.signatures.into_values().collect();
        let seal = Entry::Batch(open.batch.into(), Certificate { header, votes });
        replica.count(Event::Sealed);
        net.tell(replica, Audience::All, Request::Deliver(seal.clone()));
        // It has no news for us, but our peers will list it, and their cuts may name it.
        replica.take_seal(replica.me(), seal);

        self.wants
            .values_mut()
            .for_each(|want| subtract(want, &open.leaves));
        self.just_sealed
            .push_back((replica.now().steady, open.leaves));
    }
}

/// Signing for others' seals.
impl Sealer {
    pub fn on_offer(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        follower: &mut Follower,
        (maker, to): (ValidatorId, Return),
        offer: SealOffer,
    ) {
        if !replica.is_gated() || !replica.is_seal_fresh(offer.issued) {
            return;
        }
        self.makers.insert(maker, to);
        match self.signed.get(&maker) {
            // Our signature was lost on its way.
            Some(last) if last.header.issued == offer.issued => {
                net.reply_at_once(replica, to, last.reply());
            }
            _ => {
                follower.check_offer(maker, offer);
                self.sign_checked(replica, net, follower);
            }
        }
    }

    fn sign_checked(&mut self, replica: &Replica, net: &mut Net, follower: &mut Follower) {
        let may_sign = |maker| {
            self.signed
                .get_mut(&maker)
                .is_none_or(|last| last.is_done(replica))
        };
        for (maker, check) in follower.take_checked(may_sign) {
            let signed = replica
                .safety()
                .sign_seal(check.issued, check.proven.values());
            let Ok((batch, vote)) = signed else { continue };

            // Short of room, Byzantine makers' seals must not take what is left before a checkpoint comes.
            let awaited = batch.transfers().to_vec();
            let bytes =
                size_of_val(awaited.as_slice()) + replica.network().size() * size_of::<Signature>();
            let slowdown = if replica.disk_pressure() == DiskPressure::Normal {
                1
            } else {
                8
            };
            let next_at = replica.now().steady + time_for(replica, slowdown * bytes);
            let last = LastSigned {
                header: batch.header(),
                vote,
                awaited,
                next_at,
            };
            if let Some(&to) = self.makers.get(&maker) {
                net.reply_at_once(replica, to, last.reply());
            }
            self.signed.insert(maker, last);
        }
    }
}

impl LastSigned {
    fn reply(&self) -> Reply {
        Reply::Vote {
            header: self.header,
            vote: self.vote.clone(),
            refusals: Vec::new(),
        }
    }

    /// Whether its maker may have another signature.
    fn is_done(&mut self, replica: &Replica) -> bool {
        while self
            .awaited
            .pop_if(|transfer| !replica.is_news(transfer))
            .is_some()
        {}
        let may_be_hidden = !self.awaited.is_empty() && replica.is_seal_fresh(self.header.issued);
        !may_be_hidden && replica.now().steady >= self.next_at
    }
}

/// How long one validator's part of the rate of sealing takes to pay for `bytes`.
fn time_for(replica: &Replica, bytes: usize) -> Duration {
    Duration(((bytes * replica.network().size()) as u64).div_ceil(SEALED_PER_MILLI))
}

fn subtract(want: &mut WantedLeaves, served: &WantedLeaves) {
    want.retain(|index, (_, leaves)| {
        if let Some((_, served)) = served.get(index) {
            leaves.retain(|leaf| served.binary_search(leaf).is_err());
        }
        !leaves.is_empty()
    });
}
