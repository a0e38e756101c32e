//! Who collects in each period.
//!
//! All take turns, in an order that is shuffled for each lap. So the work is spread evenly, and peers have been repaid for a
//! collector's last turn by its next. If neither of a period's collectors looks sound, a holder also hands over to one that does.
//! Holders have seen much the same, so they mostly agree on that one. A liar that earns trust can spoil only its own turn.

use crate::{net::Net, replica::Replica, tuning::finish::COLLECTORS};
use lantern_core::PROMPT;
use lantern_protocol::ValidatorId;
use lantern_safety::{Duration, Instant};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(super) struct Rota {
    /// When each peer was first handed something that ought to settle, or asked for our vote, if it has sent no certificate since.
    owing_since: BTreeMap<ValidatorId, Instant>,
}

impl Rota {
    pub fn expect_certificate(&mut self, collector: ValidatorId, now: Instant) {
        self.owing_since.entry(collector).or_insert(now);
    }

    pub fn on_certificate(&mut self, collector: ValidatorId) {
        self.owing_since.remove(&collector);
    }

    /// Whether `collector` has owed us a certificate for this `long`.
    pub fn has_owed(&self, collector: ValidatorId, long: Duration, now: Instant) -> bool {
        (self.owing_since.get(&collector)).is_some_and(|&since| now >= since + long)
    }

    /// Whom to hand over to in this `period`.
    pub fn collectors(&self, replica: &Replica, net: &Net, period: u64) -> Vec<ValidatorId> {
        let (network, now) = (replica.network(), replica.now().steady);
        let is_up = |&id: &ValidatorId| id == replica.me() || net.reaches(id, now);
        let is_sound = |id: &ValidatorId| is_up(id) && !self.has_owed(*id, PROMPT, now);

        let turns = (period * u64::from(COLLECTORS)..).take(COLLECTORS.into());
        let mut chosen: Vec<_> = turns.map(|turn| network.rota(turn)).collect();

        // If we reach too few, we ask the others anyway, since a gateway may be relaying for us.
        if network.validators().filter(is_up).count() >= network.quorum() {
            chosen.retain(is_up);
        }
        if !chosen.iter().any(is_sound) {
            // With more draws, every holder would find itself when no collector can succeed.
            let mut draws = (0..8 * COLLECTORS).map(|draw| network.draw("duty", period, draw));
            chosen.extend(draws.clone().find(is_sound).or_else(|| draws.find(is_up)));
        }
        chosen.sort_unstable();
        chosen.dedup();
        chosen
    }
}
