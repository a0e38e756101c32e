//! Watching for another process with our key, by asking every peer at a restart, and then one after another.
//! `tenure/rivals.rs` in `lantern-safety` has the rule.
//!
//! A rival that began while we ran is taken to be alive, so we give way for good. To recover would stop it in turn, and so on for
//! ever, with a moment each time in which both vote. For an earlier one, we recover.

use super::skew;
use crate::{event::Event, net::Net, replica::Replica, tuning::rejoin::LOOKOUT_INTERVAL};
use lantern_protocol::{
    ValidatorId,
    wire::{ASK_TENURES, Phase, Request},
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
    /// Opens once any anchor has confirmed this process in spite of its rival, which therefore does not share that anchor.
    confirmation: Option<Pending<()>>,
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
            confirmation: None,
        }
    }

    /// Whether an answer with this `id` is for it. Each question admits only one.
    pub fn admits(&mut self, peer: ValidatorId, id: u64) -> bool {
        id == self.id && self.awaited.remove(&peer)
    }

    /// Returns whether the validator has stopped for a rival.
    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net) -> bool {
        self.ask(replica, net);
        let safety = replica.safety();
        let is_asking_anyway =
            safety.phase() == Phase::Recovering || safety.is_doubting() || safety.is_calling_roll();
        let Some(rival) = safety.later_rival().filter(|_| !is_asking_anyway) else {
            return false;
        };

        if self.is_new(replica, WallTime(rival.since)) && replica.is_voting() {
            let wal = safety.wal();
            let confirmation = self.confirmation.get_or_insert_with(|| wal.hold(()));
            if wal.is_anchored() && !wal.is_durable(confirmation) {
                net.request_round(replica);
                return false;
            }
            replica.count(Event::GaveWay);
        } else {
            // With an anchor, its start or its roll call judges those. A standby that never joined must not stop it.
            let is_judged =
                safety.wal().is_anchored() && (rival.is_anchored || !replica.is_voting());
            if is_judged || replica.pass_over_rival(rival) {
                return false;
            }
        }
        replica.yield_to_rival();
        net.reload_at_once(replica);
        true
    }

    fn ask(&mut self, replica: &Replica, net: &mut Net) {
        let now = replica.now().steady;
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + LOOKOUT_INTERVAL;
        let safety = replica.safety();
        let mut peers = Vec::from_iter(replica.others());
        if replica.is_voting() {
            peers.retain(|&peer| net.reaches(peer, now));
            self.questions += 1;
            let nth = self.questions.checked_rem(peers.len());
            peers = Vec::from_iter(nth.map(|nth| peers[nth]));
        } else if safety.wal().is_anchored()
            || safety.is_doubting()
            || safety.phase() == Phase::Recovering
        {
            // It must tell its tenure, and learns as much from that.
            return;
        }
        for peer in peers {
            self.awaited.insert(peer);
            net.ask_at_once(replica, peer, self.id, Request::Blob(ASK_TENURES));
        }
    }

    /// Whether a rival took its `fence` after we began. That is Δ ahead of its clock, which may be Δ ahead of ours.
    fn is_new(&self, replica: &Replica, fence: WallTime) -> bool {
        let age = Duration(replica.now().steady.0 - self.began.steady.0);
        fence > self.began.wall.max(replica.own_clock() - age) + skew(replica) * 2
    }
}
