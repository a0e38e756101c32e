//! New keys. A roster may give a seat one, and to these rules that is one more life of the seat.
//!
//! 1. A life begins with the generation of its key, so the new key's lives are above all that the old one can name.
//! 2. Opening that roster raises the seat's floor to the new key's lowest life. That *closes* the committee before: no lineup of
//!    that passes the floor. But a retired key that leaks still counts among the `f` of its own committees (bug Z4804).
//! 3. The new key claims a life, and is admitted as any other is. On an empty store it is lost. On its predecessor's it doubts, and
//!    has jumped: its generation hides any standby of the old key, so only the word that there was none can stand in for reports.
//! 4. Each committee has `f` liars of its own. So a count is made within one, and what was heard under another is forgotten.
//!
//! The caller must pass on nothing that a peer says, unless the key that proved it [holds that seat](Safety::holds_seat).

use crate::Safety;
use lantern_protocol::{Committee, Generation, ValidatorId};
use std::sync::Arc;

impl Safety {
    /// Who holds the seats, by the rosters that are open here.
    pub fn committee(&self) -> &Arc<Committee> {
        self.rosters.committee()
    }

    /// Whether the key of this `generation` holds `seat`.
    pub fn holds_seat(&self, seat: ValidatorId, generation: Generation) -> bool {
        self.committee().generation(seat) == generation
    }

    /// That of its own key.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Whether another key has taken its seat. It then signs nothing, and only passes rosters on.
    pub fn is_retired(&self) -> bool {
        self.generation < self.committee().generation(self.me)
    }

    /// A roster has just changed some keys.
    pub(crate) fn on_committee_formed(&mut self) {
        self.lives.admission.forget_peers();
        if self.is_retired() {
            self.drop_claim();
            self.doubt_life();
        }
    }
}
