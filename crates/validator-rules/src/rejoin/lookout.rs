//! Watching for another process with our key, by asking every peer at a restart, and then one after another.
//! `tenure/rivals.rs` in `lantern-safety` has the rule.
//!
//! A rival that began while we ran is taken to be alive, so we give way for good. To recover would stop it in turn, and so on for
//! ever, with a moment each time in which both vote. For an earlier one, we recover. Either is safe, so a wrong clock costs only time.
//!
//! With an anchor, an earlier one may be a standby that never joined, whose tenure a liar has kept. One that has joined is shown
//! by more than `f` peers, so only that counts, as in a roll call.

use super::{skew, time_to_fence_by};
use crate::{Audience, event::Event, net::Net, replica::Replica, tuning::anchor::TOUCH_INTERVAL};
use lantern_protocol::{
    ValidatorId,
    wire::{ASK_TENURES, Phase, Request, Tenure, Tenures},
};
use lantern_safety::{Duration, Instant, Now, Pending, WallTime};
use std::collections::BTreeSet;

/// What it has seen since the load, or since the last break in its hold on the anchor.
#[derive(Debug)]
pub(crate) struct Lookout {
    id: u64,
    began: Now,
    ask_at: Instant,
    questions: usize,
    awaited: BTreeSet<ValidatorId>,
    /// The peers that lack our tenure, and so could not show it to a rival.
    untold: BTreeSet<ValidatorId>,
    /// The peers that show a rival.
    informers: BTreeSet<ValidatorId>,
    /// Whether one of those is new, so that the next question goes to all.
    is_alarmed: bool,
    /// Opens once any anchor has confirmed this process in spite of its rival, which therefore does not share that anchor.
    confirmation: Option<Pending<()>>,
}

/// What to do about a rival.
enum Verdict {
    /// Our own tenure will outrank it, or our peers' consents will decide.
    GoOn,
    Recover,
    GiveWay,
}

impl Lookout {
    pub fn new(replica: &Replica, net: &mut Net) -> Self {
        let (steady, wall) = (replica.now().steady, replica.own_clock());
        Self {
            id: net.new_id(),
            began: Now { steady, wall },
            ask_at: steady,
            questions: replica.me().into(),
            awaited: BTreeSet::new(),
            untold: BTreeSet::new(),
            informers: BTreeSet::new(),
            is_alarmed: false,
            confirmation: None,
        }
    }

    /// Whether an answer with this `id` is for it. Each question admits only one.
    pub fn admits(&mut self, peer: ValidatorId, id: u64) -> bool {
        id == self.id && self.awaited.remove(&peer)
    }

    /// Takes an answer that it [admits](Self::admits).
    pub fn on_answer(&mut self, replica: &mut Replica, peer: ValidatorId, answer: &Tenures) {
        self.is_alarmed |= replica.look_for_rival(answer) && self.informers.insert(peer);
        let me = replica.me();
        let ours = answer.held.iter().filter(|it| it.signer == me);
        if ours.map(|it| it.statement).max() < replica.safety().tenure_of(me) {
            self.untold.insert(peer);
        }
    }

    /// Returns whether the validator has stopped for a rival, and so must sign no tenure.
    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net) -> bool {
        self.ask(replica, net);
        self.tell(replica, net);
        if !replica.is_voting() {
            // That may wait for a clock that is far out to be set.
            self.began.wall = self.began_by(replica, replica.own_clock());
        }
        if replica.is_clock_limited() {
            replica.limit_word(self.began_by(replica, replica.now().wall));
        }
        let safety = replica.safety();
        let Some(rival) = safety.later_rival().filter(|_| !safety.is_calling_roll()) else {
            self.informers.clear();
            return false;
        };

        match self.judge(replica, rival) {
            Verdict::GoOn => return false,
            Verdict::Recover => replica.yield_to_rival(false),
            Verdict::GiveWay => {
                let wal = safety.wal();
                let confirmation = self.confirmation.get_or_insert_with(|| wal.hold(()));
                if wal.is_anchored() && !wal.is_durable(confirmation) {
                    net.request_round(replica);
                    return needs_fence(replica);
                }
                replica.count(Event::GaveWay);
                if !needs_fence(replica) {
                    replica.yield_to_rival(true);
                }
            }
        }
        net.reload_at_once(replica);
        true
    }

    fn judge(&self, replica: &Replica, rival: Tenure) -> Verdict {
        let (safety, since, skew) = (replica.safety(), WallTime(rival.since), skew(replica));
        let is_anchored = safety.wal().is_anchored();
        if replica.is_voting() {
            // Its fence is Δ ahead of its clock, which may be Δ ahead of ours. But one that so many hold would hardly have let
            // our start or roll call end, so it gets the benefit of that doubt.
            let is_widely_held = self.informers.len() > replica.network().faults();
            let margin = skew * if is_widely_held && is_anchored { 0 } else { 2 };
            let began = (self.began.wall).max(self.began_by(replica, replica.own_clock()));
            return if since > began + margin {
                Verdict::GiveWay
            } else if is_anchored && rival.is_anchored && !is_widely_held {
                Verdict::GoOn
            } else {
                Verdict::Recover
            };
        }

        let now = replica.now().wall;
        // A fence is Δ ahead of a clock that may be Δ behind, so any after the word may be a later process's.
        let latest_before = match safety.vouched_at() {
            Some(word) if safety.takes_key_on_trust() && !is_anchored => word,
            _ => self.began_by(replica, now) + skew * 2,
        };
        let is_later = replica.is_clock_limited() && since > latest_before;
        if needs_fence(replica) {
            // One from the future was signed when all clocks were fast.
            let is_alive =
                is_later && since <= now + skew * 3 && time_to_fence_by(replica).is_some();
            return if is_alive && !safety.is_barred() {
                Verdict::GiveWay
            } else {
                Verdict::GoOn
            };
        }
        match safety.takes_key_on_trust() {
            true if !is_later => Verdict::GoOn,
            false if is_anchored => Verdict::GoOn,
            _ => Verdict::Recover,
        }
    }

    fn ask(&mut self, replica: &Replica, net: &mut Net) {
        let now = replica.now().steady;
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + TOUCH_INTERVAL;
        let safety = replica.safety();
        let mut peers = Vec::from_iter(replica.others());
        if std::mem::take(&mut self.is_alarmed) {
            peers.retain(|peer| !self.informers.contains(peer));
        } else if replica.is_voting() || needs_fence(replica) {
            peers.retain(|&peer| net.reaches(peer, now));
            self.questions += 1;
            let nth = self.questions.checked_rem(peers.len());
            peers = Vec::from_iter(nth.map(|nth| peers[nth]));
        } else if safety.wal().is_anchored() {
            // It must tell its tenure, and learns as much from that.
            return;
        }
        for peer in peers {
            self.awaited.insert(peer);
            net.ask_at_once(replica, peer, self.id, Request::Blob(ASK_TENURES));
        }
    }

    /// One that is anchored, or has yet to join, tells its tenure in `telling.rs`.
    fn tell(&mut self, replica: &mut Replica, net: &mut Net) {
        if self.untold.is_empty() || !replica.is_voting() || replica.safety().wal().is_anchored() {
            return;
        }
        for peer in std::mem::take(&mut self.untold) {
            if let Some(own) = replica.own_tenure() {
                net.ask(replica, Audience::One(peer), self.id, Request::Tenure(own));
            }
        }
    }

    /// When it began, by a clock that reads `now`.
    fn began_by(&self, replica: &Replica, now: WallTime) -> WallTime {
        now - Duration(replica.now().steady.0 - self.began.steady.0)
    }
}

fn needs_fence(replica: &Replica) -> bool {
    replica.safety().phase() == Phase::Recovering || replica.safety().is_doubting()
}
