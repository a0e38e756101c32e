//! A sender whose lowest transfer has fallen short: how long it is tried again, and what it is then told.
//!
//! A timer ends the tries, and a timer may say only "not known". So a lack of money is reported as `pending`, with that
//! reason, unless both of these hold:
//!
//! - A quorum read of the account ended before the last try. Validators have then counted every receipt that existed when
//!   the transfer came, even one that nobody delivered.
//! - Every validator that we may have sent it to has refused that try. Any other could still lock it, and so have it paid.

use super::{
    Pooled,
    sender::Sender,
    stalled::{FundsRead, Stall},
};
use crate::{
    Failure,
    context::Context,
    round::FailedRun,
    tuning::{STALLED_AFTER, reads::CALLER_TIMEOUT},
};
use lantern_protocol::{Address, Transfer, api::Code};
use lantern_safety::{Duration, Instant};

/// What follows from a run that fell short.
pub enum Next {
    Retry,
    /// The same, and this read begins meanwhile.
    Read(FundsRead),
    LetGo(Failure),
}

/// Whether `code` says that validators refuse a transfer for now.
fn is_not_yet(code: Code) -> bool {
    matches!(
        code,
        Code::MissingPredecessor | Code::InsufficientFunds | Code::RecipientUnopened
    )
}

/// The account that has too little for `transfer`, if `code` says that one has.
fn lacking(code: Code, transfer: &Transfer) -> Option<Address> {
    match code {
        Code::InsufficientFunds => Some(transfer.sender),
        Code::RecipientUnopened => Some(transfer.recipient),
        _ => None,
    }
}

impl Stall {
    /// In a backlog, the payment that this one waits for may still be in some queue. So time counts only from the backlog's end.
    pub fn has_lasted(&self, context: &Context, millis: u64) -> bool {
        let calm_since = (self.since).max(context.siblings.backlog_at().unwrap_or_default());
        context.now >= calm_since + Duration(millis)
    }

    /// Says whether this is the read that it waits for.
    pub fn end_read(&mut self, read: FundsRead, now: Instant) -> bool {
        let is_awaited = self.read == Some((read, None));
        if is_awaited {
            self.read = Some((read, Some(now)));
        }
        is_awaited
    }

    /// What to do once the tries of `first` have had their time. Its latest was `sent` then. A read is begun or awaited only
    /// if it `may_wait`.
    fn conclude(
        &mut self,
        now: Instant,
        first: &Pooled,
        (failed, sent): (&FailedRun, Instant),
        may_wait: bool,
    ) -> Next {
        let (code, transfer) = (self.failure.code, &first.signed.transfer);
        let Some(account) = lacking(code, transfer) else {
            return Next::LetGo(self.failure.clone());
        };

        let could_be_locked = failed.unrefused_until >= first.sendings.batched;
        match self.read.filter(|(read, _)| read.account == account) {
            Some((_, Some(ended))) if ended <= sent && could_be_locked => {}
            Some((_, Some(ended))) if ended <= sent => return Next::LetGo(code.into()),
            Some(_) if may_wait => return Next::Retry,
            None if may_wait && !could_be_locked => {
                let read = FundsRead {
                    sender: transfer.lane(),
                    account,
                    asked: now,
                };
                self.read = Some((read, None));
                return Next::Read(read);
            }
            _ => {}
        }
        Next::LetGo(Failure {
            reason: Some(code),
            ..Code::Pending.into()
        })
    }
}

impl Sender {
    /// Notes that its first transfer, which was `sent` then, fell short.
    pub fn stall(&mut self, context: &mut Context, failed: &FailedRun, sent: Instant) -> Next {
        let now = context.now;
        let verdict = &failed.verdict;
        let sequence = failed.slot.sequence;
        let stall = self.stall.get_or_insert_with(|| {
            Box::new(Stall {
                since: now,
                failures: 0,
                was_refused: false,
                took: Duration::ZERO,
                failure: Code::Pending.into(),
                sequence,
                charged: None,
                read: None,
            })
        });
        stall.failures += 1;
        let says_more = verdict.failure.code != Code::Pending
            || (verdict.failure.blocked.is_some() && stall.failure.code == Code::Pending);
        // A conflict stays true. But "not yet" is true only of the round that said it, and its time is no part of an outage's.
        let has_lapsed = is_not_yet(stall.failure.code);
        // The hold may be shorter than every round, and would then never end.
        let usual = (stall.took * 2).min(STALLED_AFTER);
        stall.took = now - sent;
        let is_old = stall.took >= usual.max(Duration(context.settings.refused_hold_ms));
        let begins = is_not_yet(verdict.failure.code) && (is_old || !stall.was_refused);
        stall.was_refused = begins || (stall.was_refused && failed.had_quorum);
        if begins || (has_lapsed && !failed.had_quorum) {
            stall.since = now;
        }
        if stall.sequence != sequence {
            stall.read = None;
        }
        if says_more || has_lapsed || stall.sequence != sequence {
            stall.failure = verdict.failure.clone();
            stall.sequence = sequence;
        }

        let first = &self.transfers[0];
        if verdict.is_senders_fault && stall.charged.is_none() {
            // Anyone can put a replay in front, and have no room left. So whoever waits for the last transfer can stand in.
            let last = self.transfers.back().expect("it is never empty");
            let others = (last.clients())
                .filter(|&client| client != first.client && !verdict.settled.is_empty())
                .map(|client| (client, 1));
            let mut payers = [(first.client, failed.uncovered)].into_iter().chain(others);
            stall.charged =
                payers.find(|&(client, count)| context.clients.stall(now, client, count));
            if stall.charged.is_none() {
                return stall.conclude(now, first, (failed, sent), false);
            }
        }

        // More than `f` locks on another transfer leave this one no quorum, unless it has one already.
        if stall.failure.code == Code::Conflict && verdict.is_agreed && verdict.settled.is_empty() {
            return Next::LetGo(stall.failure.clone());
        }

        let settings = &context.settings;
        let hold = match stall.failure.code {
            Code::Pending => settings.pending_hold_ms,
            _ => settings.refused_hold_ms,
        };
        if !stall.has_lasted(context, hold) {
            return Next::Retry;
        }
        let may_wait = (stall.read)
            .is_none_or(|(read, ended)| ended.is_some() || now < read.asked + CALLER_TIMEOUT);
        stall.conclude(now, first, (failed, sent), may_wait)
    }

    /// Its first transfer has gone, so its failures no longer count.
    pub fn unstall(&mut self, context: &mut Context) {
        if let Some((client, count)) = self.stall.take().and_then(|stall| stall.charged) {
            context.clients.unstall(client, count);
        }
    }
}
