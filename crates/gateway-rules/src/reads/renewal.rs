//! Asking a read again under a newer lineup, after validators have refused its own.
//!
//! That loses its barriers. Liars can refuse any read, and change the lineup at will. So unless an honest validator is known to be
//! among the refusers, a read first gets the bound on a delay, and twice as long each time.

use super::{Kind, OpenRead, Reads, Results};
use crate::{context::Context, ids::RequestId};
use lantern_protocol::ValidatorId;
use lantern_safety::Duration;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Refusals {
    pub by: BTreeSet<ValidatorId>,
    renewals: u32,
}

impl<Q: Kind> Reads<Q> {
    /// The committee has changed, so no answer so far can be shown.
    pub fn begin_again(&mut self, context: &mut Context) {
        self.late.clear();
        for (&id, open) in &mut self.open {
            open.results = Results::new();
            open.compacting.begin_again();
            open.renew(context, id);
        }
    }
}

impl<Q: Kind> OpenRead<Q> {
    /// The results so far are kept. Each followed the barriers of one lineup, and any such answers count together.
    pub(super) fn renew_if_refused(&mut self, context: &mut Context, id: RequestId) {
        let Refusals { by, renewals } = &self.refusals;
        let patience =
            Duration(context.network.parameters().delay_ms) * (1 << renewals.min(&u8::BITS));
        let is_due = by.len() > context.network.faults() || context.now >= self.started + patience;
        if by.is_empty() || !is_due || self.read.lineup == *context.lineups.current() {
            return;
        }
        self.refusals.renewals += 1;
        self.renew(context, id);
    }

    fn renew(&mut self, context: &mut Context, id: RequestId) {
        self.refusals.by.clear();
        self.read.lineup = context.lineups.current().clone();
        self.digest = self.read.id();
        self.barriers.clear();
        self.parts.clear();
        self.unforwarded.clear();
        (self.quorum_at, self.forwardings, self.asked_at) = (None, 0, context.now);
        context.ask_again(
            id,
            context.peers.up().collect(),
            Q::request(self.read.clone()),
        );
    }
}
