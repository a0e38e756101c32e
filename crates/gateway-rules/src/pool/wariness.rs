//! Whether validators may hold transfers that this gateway sent, and has forgotten.
//!
//! It forgets them at a restart, or when its [memory](super::let_go) overflows. But their holders remember: one denies no
//! receipt for a slot that it has locked. So while the gateway is *wary*, a transfer goes only once a quorum has denied
//! its slot's receipt, and so is free to vote for it. Otherwise the holders finish theirs, and its receipt is the answer.
//!
//! That ends once a quorum has shown that it has no locks, or has had the time to finish them. It must end, since the
//! transfer that waits may be the very one that they hold.

use crate::{context::Context, tuning::pool as tuning};
use lantern_safety::Instant;

pub struct Wariness {
    /// When it forgot, and when it last had no quorum that could vote.
    since: Option<(Instant, Instant)>,
}

impl Wariness {
    pub fn beginning(now: Instant) -> Self {
        Self {
            since: Some((now, now)),
        }
    }

    pub fn is_wary(&self) -> bool {
        self.since.is_some()
    }

    pub fn tick(&mut self, context: &Context) {
        let Some((forgot, had_no_voters)) = &mut self.since else {
            return;
        };
        if !context.peers.has_voters(context.now) {
            *had_no_voters = context.now;
        }
        if context.peers.had_no_locks_since(*forgot)
            || context.now >= *had_no_voters + tuning::WARY_FOR
        {
            self.since = None;
        }
    }
}
