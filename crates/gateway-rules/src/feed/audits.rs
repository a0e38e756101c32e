//! When a subscriber is audited, so that its losses can be forgotten, and when it must be told of a gap.
//!
//! An audit only notes who has answered a read. It looks at no sum: whether a gap hid a payment is for the client to prove.

use super::{Feed, subscriber::Audit};
use crate::{
    Ticket,
    context::Context,
    reads::{AuditId, Reader, Reads, Wanted},
    tuning::feed as tuning,
};
use lantern_protocol::{Nonce, Query, ValidatorId};
use std::collections::BTreeMap;

impl Feed {
    /// Notes that `validator` has answered an audit's read, unless a later audit has replaced that one.
    pub fn audit_answered(&mut self, context: &Context, id: AuditId, validator: ValidatorId) {
        let subscriber = self.subscribers.get_mut(id.subscriber);
        let audit = subscriber.and_then(|it| it.audit.as_mut());
        if let Some(audit) = audit.filter(|it| it.started == id.started) {
            audit.answered.entry(validator).or_insert(context.now);
            if audit.follows_new_loss {
                self.sources[usize::from(validator)].hurry(context.now);
            }
        }
    }

    /// Takes the vouches that a subscriber's audit has earned, and drops the holes and losses that they cover.
    pub(super) fn judge(&mut self, context: &Context, ticket: Ticket) {
        let subscriber =
            (self.subscribers.get_mut(ticket)).expect("only a subscriber has a heartbeat");
        let Some(audit) = &mut subscriber.audit else {
            return;
        };
        let is_complete = |&validator: &ValidatorId, &mut answered: &mut _| {
            let source = &self.sources[usize::from(validator)];
            source.is_read_since(ticket, answered) && !source.has_lost(ticket)
        };
        for (validator, _) in audit.answered.extract_if(.., is_complete) {
            subscriber.vouches.add(validator, audit.started);
        }

        let Some(time) = subscriber.vouches.take_proved(context.network.faults()) else {
            return;
        };
        (self.sources.iter_mut()).for_each(|source| source.write_off(ticket, time));
        if time == audit.started && !audit.has_passed {
            audit.has_passed = true;
            subscriber.needs_audit |= audit.follows_new_loss
                && (self.sources.iter()).any(|it| it.has_position() && it.has_lost(ticket));
        }
    }

    /// Begins an audit if holes or losses call for one.
    pub(super) fn audit(&mut self, context: &mut Context, reads: &mut Reads, ticket: Ticket) {
        let subscriber =
            (self.subscribers.get_mut(ticket)).expect("only a subscriber has a heartbeat");
        let faults = context.network.faults();
        let lacking = self
            .sources
            .iter()
            .filter(|source| source.has_position() && source.lacks(ticket))
            .count();
        let due = match subscriber.audited {
            None if subscriber.has_new_loss => subscriber.started,
            None => subscriber.started + tuning::quick_audit(),
            Some(last) if subscriber.needs_audit => last,
            Some(last) if lacking > faults && subscriber.has_new_loss => last,
            Some(last) if lacking > faults => last + tuning::AUDIT_INTERVAL,
            Some(last) => last + tuning::RARE_AUDIT_INTERVAL,
        };
        if lacking == 0 || context.now < due {
            return;
        }

        subscriber.audited = Some(context.now);
        subscriber.needs_audit = false;
        subscriber.audit = Some(Audit {
            started: context.now,
            follows_new_loss: std::mem::take(&mut subscriber.has_new_loss),
            has_passed: false,
            answered: BTreeMap::new(),
        });
        let drawn = context.draw().0;
        let nonce = Nonce(*drawn.first_chunk().expect("a digest is the longer"));
        let queries = (subscriber.accounts.iter()).map(|&account| Query { nonce, account });
        let id = AuditId {
            subscriber: ticket,
            started: context.now,
        };
        let wanted = Wanted::List(queries.collect());
        reads.ask(context, subscriber.client, wanted, Reader::Audit(id));
    }

    /// Whether a quorum has lost stretches that the subscriber has not read, and that could all hold one payment.
    pub(super) fn has_gap(&self, context: &Context, ticket: Ticket) -> bool {
        let sources = context.network.validators().zip(&self.sources);
        let losses = Vec::from_iter(sources.filter_map(|(validator, source)| {
            Some((validator, source.lost_until(context.now, ticket)?))
        }));
        let vouches = &self.subscribers.get(ticket).vouches;
        vouches.allow_gap(&losses, context.network.quorum())
    }
}
