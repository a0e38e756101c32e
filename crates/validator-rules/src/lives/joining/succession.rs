//! What a running process does once another has claimed its seat: it waits, gives way, or takes the seat back.
//!
//! A position in a later life may be a dead process's. So it gives way only if over `f` peers see that position move. And to take
//! the seat back is of use only if the seat's address leads here. So it waits longer while peers do not call.

use crate::{lives::Waits, replica::Replica};
use lantern_protocol::{Life, Position, ValidatorId, wire::Survey};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

/// How many times as long it waits, if peers do not call.
const UNCALLED: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Succession {
    /// The other process's claim that we wait for, and since when. There is no wait for one from before our start.
    rival: Option<(Life, Option<Instant>)>,
    /// How many we have waited for. Each wait is twice the last, so two that both fail do not outbid each other for ever.
    rivals: u32,
    /// The position in our name that each peer last showed, and when.
    shown: BTreeMap<ValidatorId, (Option<Position>, Instant)>,
    /// The peers that have seen a successor's position move.
    moved: BTreeSet<ValidatorId>,
    /// Since when a successor's position has been known.
    succeeded_at: Option<Instant>,
    /// When each peer last asked us for anything.
    called_at: BTreeMap<ValidatorId, Instant>,
}

impl Succession {
    pub fn on_called(&mut self, replica: &Replica, peer: ValidatorId) {
        if !replica.is_voting() {
            self.called_at.insert(peer, replica.now().steady);
        }
    }

    /// The floor of our seat was there before us.
    pub fn on_start(&mut self, replica: &Replica) {
        self.rival = Some((replica.safety().floor(replica.me()), None));
    }

    /// Whether we take the place of whoever signed the position in `survey`, though our start is over.
    pub fn replaces(&self, replica: &Replica, survey: &Survey) -> bool {
        let shown = survey.your_end.as_ref().map(|it| it.statement.incarnation);
        let shown = shown.and_then(|it| Life::try_from(it).ok());
        // A slow peer may be the only one with a position in that life. It is no successor's, though it comes late.
        let at_start = self.rival.filter(|_| self.rivals == 0);
        let is_earlier = (shown.zip(at_start)).is_some_and(|(it, (at_start, _))| it <= at_start);
        let has_stood_still = (self.succeeded_at).is_some_and(|at| self.has_waited(replica, at));
        (is_earlier || has_stood_still) && replica.safety().life().is_none()
    }

    /// Notes what `peer` has shown, and whether that `is_successors`. Returns whether the successor is known to run.
    pub fn on_survey(
        &mut self,
        replica: &Replica,
        peer: ValidatorId,
        survey: &Survey,
        is_successors: bool,
    ) -> bool {
        let (now, end) = (replica.now().steady, survey.your_end.as_ref());
        let end = end.map(|it| it.statement);
        let before = self.shown.insert(peer, (end, now));
        if is_successors {
            self.succeeded_at.get_or_insert(now);
            let grace = Waits::of(replica).grace;
            let has_moved = before.is_some_and(|(last, at)| end > last && now < at + grace);
            self.moved.extend(has_moved.then_some(peer));
        }
        self.moved.len() > replica.network().faults()
    }

    /// Our store is now known to be old, so no position that has been shown is a successor's any more.
    pub fn on_replaced(&mut self, replica: &Replica) {
        if self.succeeded_at.take().is_some() {
            self.moved.clear();
            self.on_start(replica);
        }
    }

    /// A claim that another process has made since we started gets the time to be admitted, and to sign a position.
    pub fn may_claim(&mut self, replica: &Replica) -> bool {
        let safety = replica.safety();
        let rival = safety.floor(replica.me());
        if safety.is_superseded() && self.rival.is_none_or(|(awaited, _)| awaited != rival) {
            self.rival = Some((rival, Some(replica.now().steady)));
            self.rivals += 1;
        }
        let since = self.rival.and_then(|(_, since)| since);
        self.succeeded_at.is_none()
            && (!safety.is_superseded() || since.is_none_or(|at| self.has_waited(replica, at)))
    }

    fn has_waited(&self, replica: &Replica, since: Instant) -> bool {
        let (now, grace) = (replica.now().steady, Waits::of(replica).grace);
        let callers = self.called_at.values().filter(|&&at| now < at + grace);
        let is_called = callers.count() > replica.network().faults();
        let wait = grace * (1 << self.rivals.clamp(1, u16::BITS));
        match is_called {
            true => now >= since + wait,
            false => now >= since + wait * UNCALLED.into() && self.succeeded_at.is_none(),
        }
    }
}
