//! When a subscriber is audited, what the answers prove, and when it must be told of a gap.
//!
//! An audit follows each new loss. A *routine* one comes before any, so that there are [sums](super::sums) to compare with.
//! Routine audits share one read every few seconds, however many subscribers and payments there are.

use super::{
    Feed,
    subscriber::{Answer, Audit, Subscriber},
    sums::Sum,
};
use crate::{
    Ticket,
    context::Context,
    reads::{AuditId, Reader, Reads, Wanted},
    tuning::feed as tuning,
};
use lantern_protocol::{Counters, Digest, MAX_QUERIES, Nonce, Query, ValidatorId};
use lantern_safety::Instant;
use std::collections::BTreeMap;

/// When a subscriber's sums are to be taken again, unless they are up to date.
fn routine_due(subscriber: &Subscriber) -> Option<Instant> {
    match &subscriber.audit {
        None => Some(subscriber.started + tuning::HEARTBEAT_INTERVAL),
        Some(audit) if !audit.has_passed => Some(audit.started + tuning::AUDIT_INTERVAL),
        Some(audit) => (subscriber.sums.was_paid_since(audit.started))
            .then_some(audit.started + tuning::QUICK_AUDIT),
    }
}

impl Feed {
    /// Notes what `validator` has answered to an audit's read, unless a later audit has replaced that one.
    pub fn audit_answered(
        &mut self,
        context: &Context,
        (id, counters, root): (AuditId, Vec<Counters>, Digest),
        validator: ValidatorId,
    ) {
        let Some(subscriber) = self.subscribers.under_audit(id) else {
            return;
        };
        // No account's credits ever fall, so their total is unchanged only if each is.
        let sum = Sum {
            credited: (counters.iter().map(|it| it.credited)).fold(0, u128::saturating_add),
            undecided: counters.iter().any(|it| it.undecided),
            root,
        };
        let audit = subscriber.audit.as_mut().expect("it is under audit");
        if audit.follows_new_loss {
            self.sources[usize::from(validator)].hurry(context.now);
        }
        if subscriber.sums.is_unchanged(validator, sum) {
            subscriber.vouch(validator, sum);
        } else {
            audit.answered.entry(validator).or_insert(Answer {
                at: context.now,
                sum,
                is_questioned: false,
            });
        }
    }

    /// Takes the vouches that a subscriber's audit has earned, and drops the holes and losses that they cover.
    pub(super) fn judge(&mut self, context: &mut Context, ticket: Ticket) {
        let subscriber =
            (self.subscribers.get_mut(ticket)).expect("only a subscriber has a heartbeat");
        let Some(audit) = &mut subscriber.audit else {
            return;
        };
        let id = AuditId {
            subscriber: ticket,
            started: audit.started,
        };

        let mut complete = Vec::new();
        for (&validator, answer) in &mut audit.answered {
            let source = &self.sources[usize::from(validator)];
            if !source.is_read_since(ticket, answer.at) {
                continue;
            }
            if !source.has_lost(ticket) {
                complete.push((validator, answer.sum));
            } else if subscriber.suspected.is_some() && !answer.is_questioned {
                answer.is_questioned =
                    self.inquiries
                        .begin(context, id, &subscriber.sums, validator, answer.sum);
            }
        }
        for (validator, sum) in complete {
            subscriber.vouch(validator, sum);
        }

        let Some(time) = subscriber.vouches.take_proved(context.network.faults()) else {
            return;
        };
        (self.sources.iter_mut()).for_each(|source| source.write_off(ticket, time));
        if let Some(audit) = &mut subscriber.audit
            && time == audit.started
            && !audit.has_passed
        {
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
            None => subscriber.started + tuning::QUICK_AUDIT,
            Some(last) if subscriber.needs_audit => last,
            Some(last) if lacking > faults && subscriber.has_new_loss => last,
            Some(last) if lacking > faults => last + tuning::AUDIT_INTERVAL,
            Some(last) => last + tuning::RARE_AUDIT_INTERVAL,
        };
        // Liars can take turns to report new losses. That must not replace the audit for which a gap waits.
        let is_awaited =
            (subscriber.audit.as_ref().zip(subscriber.suspected)).is_some_and(|(it, since)| {
                it.follows_new_loss && it.started >= since && !it.has_passed
            });
        if lacking > 0 && context.now >= due && !is_awaited {
            subscriber.audited = Some(context.now);
            subscriber.needs_audit = false;
            let follows_new_loss = std::mem::take(&mut subscriber.has_new_loss);
            begin(context, reads, ticket, subscriber, follows_new_loss);
        }
    }

    /// Puts a subscriber in line for a routine audit, if one is due by its next heartbeat.
    pub(super) fn plan_routine(&mut self, ticket: Ticket) {
        let subscriber = self.subscribers.get(ticket);
        let due = routine_due(subscriber).filter(|&due| due <= subscriber.next_heartbeat);
        self.routine.extend(due.map(|due| (due, ticket)));
    }

    /// Begins as many routine audits as fit in one read, for those who have waited longest.
    pub(super) fn audit_routinely(&mut self, context: &mut Context, reads: &mut Reads) {
        if context.now < self.next_routine {
            return;
        }
        let mut room = MAX_QUERIES;
        while room > 0
            && (self.routine.first()).is_some_and(|&(due, _)| due <= context.now)
            && let Some((due, ticket)) = self.routine.pop_first()
        {
            if let Some(subscriber) = self.subscribers.get_mut(ticket)
                && routine_due(subscriber) == Some(due)
            {
                begin(context, reads, ticket, subscriber, false);
                self.next_routine = context.now + tuning::QUICK_AUDIT;
                room = room.saturating_sub(subscriber.accounts.len());
            }
        }
    }

    /// Whether the subscriber must now be told of a gap. One that sums may disprove waits for an audit, but not for long.
    /// Meanwhile the losses stay, and so the cursor stays before them.
    pub(super) fn is_gap_due(&mut self, context: &Context, ticket: Ticket) -> bool {
        let has_gap = self.has_gap(context, ticket);
        let subscriber = (self.subscribers.get_mut(ticket)).expect("only a subscriber has losses");
        if !has_gap {
            subscriber.suspected = None;
            return false;
        }
        let since = *subscriber.suspected.get_or_insert(context.now);
        let is_denied = (subscriber.audit.as_ref())
            .is_some_and(|audit| audit.answered.len() >= context.network.quorum());
        let sums = &subscriber.sums;
        let may_be_disproved = sums.has_base() || (sums.stated.is_some() && !is_denied);
        !may_be_disproved || context.now >= since + tuning::QUICK_AUDIT
    }

    /// What an honest validator must have credited, and none can show the subscriber. A feed that is unread may be an archive's.
    pub(super) fn missing(&self, context: &Context, ticket: Ticket) -> u128 {
        let subscriber = self.subscribers.get(ticket);
        let all_are_read = |audit: &&Audit| {
            (self.sources.iter()).all(|source| source.is_read_since(ticket, audit.started))
        };
        let answers = subscriber
            .audit
            .iter()
            .filter(all_are_read)
            .flat_map(|audit| &audit.answered);
        let mut amounts = Vec::from_iter(answers.filter_map(|(&validator, answer)| {
            let is_read = self.sources[usize::from(validator)].is_read_since(ticket, answer.at);
            (subscriber.sums.unshown(validator, answer.sum)).filter(|_| is_read)
        }));
        amounts.sort_unstable();
        let proved = amounts.into_iter().nth_back(context.network.faults());
        proved.unwrap_or(0)
    }

    fn has_gap(&self, context: &Context, ticket: Ticket) -> bool {
        let sources = context.network.validators().zip(&self.sources);
        let losses = Vec::from_iter(sources.filter_map(|(validator, source)| {
            Some((validator, source.lost_until(context.now, ticket)?))
        }));
        let vouches = &self.subscribers.get(ticket).vouches;
        vouches.allow_gap(&losses, context.network.quorum())
    }
}

fn begin(
    context: &mut Context,
    reads: &mut Reads,
    ticket: Ticket,
    subscriber: &mut Subscriber,
    follows_new_loss: bool,
) {
    let nonce = Nonce(
        *context
            .draw()
            .0
            .first_chunk()
            .expect("a digest is longer than a nonce"),
    );
    let queries = subscriber
        .accounts
        .iter()
        .map(|&account| Query { nonce, account });
    let wanted = Wanted::List(queries.collect());
    let id = AuditId {
        subscriber: ticket,
        started: context.now,
    };
    reads.ask(context, subscriber.client, wanted, Reader::Audit(id));

    subscriber.sums.forget_counted();
    subscriber.audit = Some(Audit {
        started: context.now,
        follows_new_loss,
        has_passed: false,
        answered: BTreeMap::new(),
    });
}
