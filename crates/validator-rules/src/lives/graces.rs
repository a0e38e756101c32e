//! When the floor of a seat rises to a claim that a voter has taken.
//!
//! A floor that rose at once would void every batch on its way, and a liar can claim without pause. So a voter first only *shows*
//! the claim, and raises the floor a grace later. A claimant's waits must not add up, or its recovery would run into the next fault:
//!
//! - A few claims of one seat can be in grace together, so a claimant that restarts does not wait for its dead claim. Beyond
//!   those the highest waits, so no claim takes more than two graces.
//! - A voter that has been away hears of claims late. So it asks its peers for their floors. If over `f` voters hold a claim,
//!   an honest one has raised its floor, and the grace need not be served again.
//! - While too few seats vote for a quorum, there is no batch to void, and so no grace.

use super::Waits;
use crate::{follow::Follower, net::Net, replica::Replica, tuning::rejoin::CLAIMS_IN_GRACE};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    Address, Life, Lineup, Signed, Slot, ValidatorId,
    wire::{Claims, LifeReport, LifeStage, Request},
};
use lantern_safety::{Instant, is_name};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A report of the slots after this one has floors, and no locks.
const LAST_SLOT: Slot = Slot {
    sender: Address([u8::MAX; 32]),
    sequence: u64::MAX,
};

#[derive(Debug)]
struct Shown {
    claim: Signed<Life>,
    ends: Instant,
    /// The voters that have said that their floor is this high.
    held_by: BTreeSet<ValidatorId>,
}

/// One seat's claims.
#[derive(Debug, Default)]
struct Grace {
    /// Lowest first. There is at least one.
    shown: VecDeque<Shown>,
    next: Option<Signed<Life>>,
}

#[derive(Debug, Default)]
pub(crate) struct Graces {
    seats: BTreeMap<ValidatorId, Grace>,
    /// Until then no claim gets a grace. It allows for the claims of one reboot not all coming at once.
    hurries_until: Instant,
    /// When any peer last answered us, on its link or through a relay.
    heard_at: Option<Instant>,
    /// A claim that we take before then may be old news to our peers.
    back_until: Instant,
    /// When we may next ask for their floors.
    ask_at: Instant,
}

impl Graces {
    /// The highest claim that the floor of `seat` is about to rise to.
    pub fn shown(&self, seat: ValidatorId) -> Option<&Signed<Life>> {
        self.seats.get(&seat)?.shown.back().map(|it| &it.claim)
    }

    /// The highest claim of `seat` that is in grace, or waits for one.
    pub fn taken(&self, seat: ValidatorId) -> Option<&Signed<Life>> {
        self.seats.get(&seat)?.next.as_ref().or(self.shown(seat))
    }

    /// One that does not vote has nothing to void, and raises the floor at once.
    pub fn take(&mut self, replica: &mut Replica, claim: &Signed<Life>) {
        let seat = claim.signer;
        if seat == replica.me() || !replica.is_voting() {
            return replica.raise_floor(claim);
        }
        let taken = self.taken(seat).map(|it| it.statement);
        if Some(claim.statement) <= taken.max(Some(replica.safety().floor(seat))) {
            return;
        }
        let grace = self.seats.entry(seat).or_default();
        if grace.shown.len() < CLAIMS_IN_GRACE {
            replica.learn_claims(&Claims(vec![claim.clone()]));
            grace.shown.push_back(Shown {
                claim: claim.clone(),
                ends: replica.now().steady + Waits::of(replica).grace,
                held_by: BTreeSet::new(),
            });
        } else {
            grace.next = Some(claim.clone());
        }
    }

    /// Some peer has answered. After a silence of all of them, or if we do not vote yet, we are only now coming back.
    pub fn on_heard(&mut self, replica: &Replica) {
        let (now, hop) = (replica.now().steady, Waits::of(replica).hop);
        let was_away = self.heard_at.replace(now).is_none_or(|at| now >= at + hop);
        if was_away || !replica.is_voting() {
            self.back_until = now + hop;
        }
    }

    /// Floors only rise, so it does not matter which question the `report` answers.
    pub fn on_floors(&mut self, replica: &Replica, peer: ValidatorId, report: &LifeReport) {
        let is_served = |it: &&Signed<Life>| report.stage == LifeStage::Voting && it.signer != peer;
        for floor in report.floors.0.iter().filter(is_served) {
            let grace = self.seats.get_mut(&floor.signer).into_iter();
            let shown = grace.flat_map(|it| &mut it.shown);
            for shown in shown.filter(|it| it.claim.statement <= floor.statement) {
                shown.held_by.insert(peer);
                if shown.held_by.len() > replica.network().faults() {
                    shown.ends = replica.now().steady;
                }
            }
        }
    }

    /// `awaited_cut` is the lineup of a cut that we have taken up, and not yet begun on. That may take longer than a batch does, so
    /// a floor that would void it waits. A cut is soon begun on or given up.
    pub fn tick(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        awaited_cut: Option<&Lineup>,
    ) {
        self.hurry_if_no_quorum(replica, follower);
        self.raise_due_floors(replica, awaited_cut);
        self.ask_for_floors(replica, net);

        // So one that was dark at an admission still comes to refuse the old life.
        let is_unheld = |claim: &&Signed<Life>| {
            replica.is_voting()
                && claim.statement > replica.safety().floor(claim.signer)
                && !self.seats.contains_key(&claim.signer)
        };
        let shown = replica.others().filter_map(|it| replica.named_claim(it));
        for claim in Vec::from_iter(shown.filter(is_unheld).cloned()) {
            self.take(replica, &claim);
        }
    }

    /// A seat has stopped voting from when it claims a life until it signs a position in that life.
    fn hurry_if_no_quorum(&mut self, replica: &Replica, follower: &Follower) {
        let now = replica.now().steady;
        let spare = replica.network().size() - replica.network().quorum();
        let is_claiming = |&seat: &_| self.shown(seat).is_some_and(|it| !is_name(it.statement));
        let is_unadmitted = |&seat: &_| {
            let signed_in = || follower.signed_end(seat).map(|it| it.statement.incarnation);
            let floor = replica.safety().floor_claim(seat).map(|it| it.statement);
            floor.is_some_and(|it| !is_name(it) && signed_in() < Some(it.into()))
        };
        let claiming = replica.others().filter(is_claiming).count();
        let stopped = (replica.others()).filter(|it| is_claiming(it) || is_unadmitted(it));
        let lacks_quorum = claiming > 0 && stopped.count() > spare;

        if claiming > spare {
            self.hurries_until = now + Waits::of(replica).hop;
        }
        if lacks_quorum || now < self.hurries_until {
            let shown = self.seats.values_mut().flat_map(|it| &mut it.shown);
            shown.for_each(|it| it.ends = now);
        }
    }

    fn raise_due_floors(&mut self, replica: &mut Replica, awaited_cut: Option<&Lineup>) {
        let now = replica.now().steady;
        let mut waiting = Vec::new();
        self.seats.retain(|&seat, grace| {
            let is_due = |it: &mut Shown| {
                let voids_cut = awaited_cut.is_some_and(|cut| cut.life(seat) < it.claim.statement);
                now >= it.ends && !voids_cut
            };
            while let Some(shown) = grace.shown.pop_front_if(is_due) {
                replica.raise_floor(&shown.claim);
                waiting.extend(grace.next.take());
            }
            !grace.shown.is_empty()
        });
        waiting.iter().for_each(|next| self.take(replica, next));
    }

    /// It asks while a claim is in grace that we took as we came back.
    fn ask_for_floors(&mut self, replica: &Replica, net: &mut Net) {
        let now = replica.now().steady;
        let late_until = self.back_until + Waits::of(replica).grace;
        let mut shown = self.seats.values().flat_map(|it| &it.shown);
        if now < self.ask_at || !shown.any(|it| it.ends < late_until) {
            return;
        }
        self.ask_at = now + FIRST_RETRY;
        for peer in replica.others() {
            if net.reaches(peer, now) {
                let request = Request::LifeReport(Life::ZERO, Some(LAST_SLOT));
                net.ask_at_once(replica, peer, 0, request);
            }
        }
    }
}
