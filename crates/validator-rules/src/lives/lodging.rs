//! Our part in a peer's admission: taking its claims, raising floors after a grace, and reporting.
//!
//! A floor that rose at once would void every batch on its way, and a liar can claim without pause. So a voter first only *shows*
//! the claim, and raises the floor a grace later. It has one claim in grace for each seat, and keeps the highest that waits, so no
//! lodging takes more than two. One that does not vote has nothing to void, and raises floors at once.
//!
//! A voter also takes each claim that it has only been shown. So one that was dark at an admission still comes to refuse the old life.

use super::Waits;
use crate::{
    caller::Return, follow::Follower, net::Net, replica::Replica, tuning::rejoin::REPORT_INTERVAL,
};
use lantern_protocol::{
    Life, Lineup, Signed, Slot, ValidatorId,
    wire::{Claims, Reply, RequestError, Survey},
};
use lantern_safety::{Instant, is_name};
use std::collections::BTreeMap;

#[derive(Debug)]
struct Grace {
    claim: Signed<Life>,
    ends: Instant,
    next: Option<Signed<Life>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Service {
    Lodge,
    Report,
}

#[derive(Debug, Default)]
pub(crate) struct Lodgings {
    graces: BTreeMap<ValidatorId, Grace>,
    /// Until then no claim gets a grace. It allows for the claims of one reboot not all coming at once.
    hurries_until: Instant,
    /// When each peer may next ask for each, on its own link and through a relay. Any relay can repeat a relayed message, and
    /// could otherwise use up all of that peer's chances.
    may_ask_at: BTreeMap<(ValidatorId, Service, bool), Instant>,
}

impl Lodgings {
    /// The claim that the floor of `seat` is about to rise to.
    pub fn in_grace(&self, seat: ValidatorId) -> Option<&Signed<Life>> {
        self.graces.get(&seat).map(|grace| &grace.claim)
    }

    /// A survey with no claims promises nothing, so it leaves at once. Peers that all wait for their anchors need that.
    pub fn on_lodge(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        (to, asker): (Return, ValidatorId),
        Claims(claims): Claims,
    ) -> Result<(), RequestError> {
        if !claims.is_empty() {
            self.take_turn(replica, to, asker, Service::Lodge)?;
        }
        claims.iter().for_each(|claim| self.take(replica, claim));

        let safety = replica.safety();
        let is_held = |claim: &Signed<Life>| {
            claim.signer == replica.me() || safety.floor(claim.signer) >= claim.statement
        };
        let taken =
            (self.graces.get(&asker)).map(|grace| grace.next.as_ref().unwrap_or(&grace.claim));
        let taken = taken.into_iter().chain(safety.floor_claim(asker));
        let survey = Reply::Survey(Box::new(Survey {
            stage: safety.life_stage(),
            claim: safety.claim().cloned(),
            position: safety.synced_position(),
            is_lodged: claims.iter().all(is_held),
            your_claim: taken.max_by_key(|claim| claim.statement).cloned(),
            your_end: follower.signed_end(asker),
        }));
        match claims.is_empty() {
            true => net.reply_at_once(replica, to, survey),
            false => net.reply(replica, to, survey),
        }
        Ok(())
    }

    fn take(&mut self, replica: &mut Replica, claim: &Signed<Life>) {
        let seat = claim.signer;
        if seat == replica.me() || !replica.is_voting() {
            return replica.raise_floor(claim);
        }
        if claim.statement <= replica.safety().floor(seat) {
            return;
        }
        let Some(grace) = self.graces.get_mut(&seat) else {
            let ends = replica.now().steady + Waits::of(replica).grace;
            replica.learn_claims(&Claims(vec![claim.clone()]));
            let (claim, next) = (claim.clone(), None);
            self.graces.insert(seat, Grace { claim, ends, next });
            return;
        };
        if claim.statement > grace.next.as_ref().unwrap_or(&grace.claim).statement {
            grace.next = Some(claim.clone());
        }
    }

    /// `awaited_cut` is the lineup of a cut that we have taken up, and not yet begun on. That may take longer than a batch does, so
    /// a floor that would void it waits. A cut is soon begun on or given up.
    pub fn tick(&mut self, replica: &mut Replica, awaited_cut: Option<&Lineup>) {
        let now = replica.now().steady;
        // A seat that claims a life has stopped voting. With too few left for a quorum, there is no batch to void, and those
        // that have rebooted together may be waiting for our report.
        let stopped = self
            .graces
            .values()
            .filter(|it| !is_name(it.claim.statement));
        if stopped.count() > replica.network().size() - replica.network().quorum() {
            self.hurries_until = now + Waits::of(replica).hop;
        }
        if now < self.hurries_until {
            self.graces.values_mut().for_each(|grace| grace.ends = now);
        }
        let is_due = |seat: &ValidatorId, grace: &mut Grace| {
            let voids_cut = awaited_cut.is_some_and(|it| it.life(*seat) < grace.claim.statement);
            now >= grace.ends && !voids_cut
        };
        for (_, Grace { claim, next, .. }) in Vec::from_iter(self.graces.extract_if(.., is_due)) {
            replica.raise_floor(&claim);
            next.iter().for_each(|next| self.take(replica, next));
        }

        let is_unheld = |claim: &&Signed<Life>| {
            replica.is_voting()
                && claim.statement > replica.safety().floor(claim.signer)
                && !self.graces.contains_key(&claim.signer)
        };
        let shown = replica.others().filter_map(|it| replica.named_claim(it));
        for claim in Vec::from_iter(shown.filter(is_unheld).cloned()) {
            self.take(replica, &claim);
        }
    }

    pub fn on_report_request(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        (to, asker): (Return, ValidatorId),
        life: Life,
        after: Option<Slot>,
    ) -> Result<(), RequestError> {
        self.take_turn(replica, to, asker, Service::Report)?;
        let settled_at = replica.safety().floor_risen_at(asker) + Waits::of(replica).beat;
        if replica.is_voting() && replica.now().steady < settled_at {
            return Err(RequestError::Early);
        }
        let report = replica.report_to_life(asker, life, after)?;
        net.reply_pending(
            replica,
            to,
            report.map(|it| Reply::LifeReport(Box::new(it))),
        );
        Ok(())
    }

    fn take_turn(
        &mut self,
        replica: &Replica,
        to: Return,
        asker: ValidatorId,
        service: Service,
    ) -> Result<(), RequestError> {
        let now = replica.now().steady;
        let may_ask_at = self
            .may_ask_at
            .entry((asker, service, to.relayed.is_some()))
            .or_default();
        if now < *may_ask_at {
            return Err(RequestError::Busy);
        }
        *may_ask_at = now + REPORT_INTERVAL;
        Ok(())
    }
}
