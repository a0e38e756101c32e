//! For how long each peer has been silent while a quorum answered. That makes it dark: see `lives/pauses.rs` in `lantern-safety`.

use crate::{
    replica::Replica,
    tuning::rejoin::{DARK_AFTER, LONGEST_ROUND},
};
use lantern_protocol::ValidatorId;
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, BTreeSet};

/// Time is counted in *rounds*, each of which ends once a quorum has answered in it.
#[derive(Clone, Debug, Default)]
pub(super) struct Silences {
    began_at: Option<Instant>,
    answered: BTreeSet<ValidatorId>,
    /// The rounds that each peer has missed since its last answer, added up.
    missed: BTreeMap<ValidatorId, Duration>,
}

impl Silences {
    pub fn on_heard(&mut self, replica: &mut Replica, peer: ValidatorId) {
        replica.note_heard(peer);
        self.missed.remove(&peer);
        self.answered.insert(peer);
        if self.answered.len() + 1 < replica.network().quorum() {
            return;
        }

        let (now, answered) = (replica.now().steady, std::mem::take(&mut self.answered));
        let round = self.began_at.replace(now).map(|began_at| now - began_at);
        let Some(round) = round.filter(|&it| it <= LONGEST_ROUND) else {
            return;
        };
        for silent in replica.others().filter(|it| !answered.contains(it)) {
            let missed = self.missed.entry(silent).or_default();
            *missed = *missed + round;
            if *missed >= DARK_AFTER {
                replica.note_dark(silent);
            }
        }
    }
}
