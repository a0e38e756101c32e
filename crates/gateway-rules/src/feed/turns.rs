//! Turns at fetching receipts, for the sources that are not the supplier.
//!
//! When the supplier is late, every other source has the same news. If each fetched it, checking their pages would make the
//! supplier later still. So they take turns, and by its turn a source usually has nothing left to fetch.
//!
//! A liar can invent news, and then not answer. So a turn is short. But we cannot tell that silence from our own overload,
//! so each turn that is still unanswered doubles the next, and only a few pages are ever under way. A rest follows each
//! answer, of twice the time that it took, so that such pages cannot keep the supplier late.

use crate::{
    context::Context,
    ids::RequestId,
    tuning::{STALLED_AFTER, feed as tuning},
};
use lantern_core::FAR_ROUND_TRIP;
use lantern_protocol::ValidatorId;
use lantern_safety::Instant;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Turns {
    /// The polls that are unanswered, oldest first.
    open: Vec<(ValidatorId, RequestId, Instant)>,
    /// Until when each source that has had a turn goes after those that have not.
    behind_until: BTreeMap<ValidatorId, Instant>,
    rest_until: Instant,
}

impl Turns {
    pub fn is_free(&mut self, now: Instant) -> bool {
        (self.open).retain(|&(.., asked)| now < asked + STALLED_AFTER);
        let doublings = self.open.len().saturating_sub(1);
        let turn = FAR_ROUND_TRIP * (1 << doublings);
        now >= self.rest_until && (self.open.last()).is_none_or(|&(.., asked)| now >= asked + turn)
    }

    /// Takes from `waiting` the source whose turn it is. Those that have lately had one go last, so liars cannot keep
    /// the line. Of the rest, `fast` ones go first, and otherwise a lot decides.
    pub fn next(
        &self,
        context: &mut Context,
        waiting: &mut Vec<ValidatorId>,
        fast: &[ValidatorId],
    ) -> Option<ValidatorId> {
        let now = context.now;
        let place = |validator: &ValidatorId| {
            let behind = self.behind_until.get(validator).filter(|&&it| now < it);
            (behind, !fast.contains(validator))
        };
        let first = waiting.iter().map(place).min()?;
        let mut equals = Vec::from_iter(waiting.iter().copied().filter(|it| place(it) == first));
        let chosen = context.pick(&mut equals)?;
        waiting.retain(|&it| it != chosen);
        Some(chosen)
    }

    pub fn begin(&mut self, now: Instant, validator: ValidatorId, id: RequestId) {
        self.open.push((validator, id, now));
        (self.behind_until).insert(validator, now + tuning::RARE_AUDIT_INTERVAL);
    }

    /// Takes note of a reply, which may be to no turn's poll.
    pub fn end(&mut self, now: Instant, poll: (ValidatorId, RequestId)) {
        let mut ended = (self.open).extract_if(.., |&mut (to, id, _)| (to, id) == poll);
        if let Some((.., asked)) = ended.next() {
            self.rest_until = now + (now - asked).min(FAR_ROUND_TRIP) * 2;
        }
    }
}
