//! What validators have vouched for, and so which of a subscriber's losses could hold the same payment.
//!
//! Whoever answers a read holds every payment that was certified before the read began. If its whole feed has then been
//! shown to the subscriber, it *vouches* for that time. Whatever it loses afterwards, the vouch stands.
//!
//! Take a payment that was missed. No honest validator has vouched for a time after it was certified, and each has a
//! loss that ends no earlier. So no `f + 1` vouch for a later time, and a quorum of losses span one moment. All the
//! times are this gateway's steady ones, and only their order counts.

use lantern_protocol::ValidatorId;
use lantern_safety::Instant;
use std::collections::BTreeMap;

/// By each validator's word, the subscriber has every payment that was certified before this time.
#[derive(Default)]
pub struct Vouches(BTreeMap<ValidatorId, Instant>);

impl Vouches {
    pub fn add(&mut self, validator: ValidatorId, time: Instant) {
        self.0.insert(validator, time);
    }

    /// The latest time for which an honest validator must have vouched. Forgets the vouches that say no more than that.
    pub fn take_proved(&mut self, faults: usize) -> Option<Instant> {
        let mut times = Vec::from_iter(self.0.values().copied());
        times.sort_unstable();
        let proved = times.into_iter().nth_back(faults)?;
        self.0.retain(|_, time| *time > proved);
        Some(proved)
    }

    /// Whether one payment could lie in a `quorum` of these `losses`, each given with the time at which it ends.
    pub fn allow_gap(&self, losses: &[(ValidatorId, Instant)], quorum: usize) -> bool {
        let spanning = |moment| {
            let spans = |(validator, end): &&(ValidatorId, Instant)| {
                self.0.get(validator).is_none_or(|&start| start <= moment) && moment <= *end
            };
            losses.iter().filter(spans).count()
        };
        losses.len() >= quorum && losses.iter().any(|&(_, end)| spanning(end) >= quorum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lantern_safety::Duration;

    #[test]
    fn a_vouch_excuses_only_payments_from_before_it() {
        let at = |millis| Instant::ZERO + Duration(millis);
        let losses = [(0, at(20)), (1, at(20)), (2, at(30))];
        for (vouched, is_gap) in [(10, true), (20, true), (21, false)] {
            let mut vouches = Vouches::default();
            vouches.add(2, at(vouched));
            assert_eq!(vouches.allow_gap(&losses, 3), is_gap, "at {vouched}");
        }
    }
}
