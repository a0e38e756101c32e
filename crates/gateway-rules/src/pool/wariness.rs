//! Whether validators may hold transfers that this gateway sent, and has forgotten.
//!
//! It forgets them at a restart, or when its [memory](super::let_go) overflows. But their holders remember: one denies no
//! receipt for a slot that it has locked. So while the gateway is *wary*, a transfer goes only once a quorum has denied
//! its slot's receipt, and so is free to vote for it. Otherwise the holders finish theirs, and its receipt is the answer.
//!
//! That ends once a quorum has shown that it has no locks, or has had the time to finish them. It must end, since the
//! transfer that waits may be the very one that they hold.
//!
//! A wary gateway that is cut off can check nothing, so a home does that for it. A sibling that has forgotten says
//! [`SiblingMessage::Reconnected`] before it passes anything more. The home is then wary of what siblings pass.

use super::sender::Sender;
use crate::{Effect, SiblingMessage, context::Context, tuning::pool as tuning};
use lantern_protocol::Slot;
use lantern_safety::Instant;

pub struct Wariness {
    own: Option<Spell>,
    for_siblings: Option<Spell>,
}

struct Spell {
    forgot: Instant,
    /// When this gateway last had no quorum that could vote, if that was later.
    had_no_voters: Instant,
}

impl Spell {
    fn beginning(now: Instant) -> Self {
        Self {
            forgot: now,
            had_no_voters: now,
        }
    }

    /// Returns whether it is over.
    fn tick(&mut self, context: &Context) -> bool {
        if !context.peers.has_voters(context.now) {
            self.had_no_voters = context.now;
        }
        context.peers.had_no_locks_since(self.forgot)
            || context.now >= self.had_no_voters + tuning::WARY_FOR
    }
}

impl Wariness {
    pub fn beginning(now: Instant) -> Self {
        Self {
            own: Some(Spell::beginning(now)),
            for_siblings: None,
        }
    }

    /// This gateway has forgotten a transfer, with no restart.
    pub fn forget(&mut self, context: &mut Context) {
        if self.own.replace(Spell::beginning(context.now)).is_none() {
            let tell = |to| Effect::Tell {
                to,
                message: SiblingMessage::Reconnected,
            };
            (context.effects).extend((0..context.settings.siblings).map(tell));
        }
    }

    pub fn doubt_siblings(&mut self, now: Instant) {
        self.for_siblings = Some(Spell::beginning(now));
    }

    /// The slot whose receipt a quorum must deny, before the sender's next run may go.
    pub fn slot_to_clear(&self, context: &Context, sender: &Sender) -> Option<Slot> {
        let doubted = match (&self.own, &self.for_siblings) {
            (Some(_), _) => sender.unchecked().next(),
            (None, Some(_)) => sender.unchecked().find(|it| it.is_from_a_sibling(context)),
            (None, None) => None,
        };
        doubted.map(|pooled| pooled.signed.transfer.slot())
    }

    pub fn tick(&mut self, context: &Context) {
        for spell in [&mut self.own, &mut self.for_siblings] {
            spell.take_if(|it| it.tick(context));
        }
    }
}
