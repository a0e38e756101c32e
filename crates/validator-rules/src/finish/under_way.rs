//! The tries that are under way: which accounts are in a collector's batch that has had no certificate yet.
//!
//! Whoever votes on that batch becomes a holder. If each took a slow round for a lost one, they would all hand it over again, and
//! the copies would bury the very validator that the round waits for.
//!
//! A liar can put any account here. So this only puts a try off, once, and by what our own rounds show (`Pacing::patience`).

use crate::tuning::finish::{MAX_LOCK_TIMEOUT, PERIOD, TRANSFERS_PER_PERIOD};
use lantern_core::BoundedMap;
use lantern_protocol::{Batch, Header, Lane};
use lantern_safety::{Hasher, Instant};

/// As many as are finished in the longest patience.
const ROOM: usize = TRANSFERS_PER_PERIOD * (MAX_LOCK_TIMEOUT.0 / PERIOD.0) as usize;

#[derive(Debug)]
pub(super) struct UnderWay {
    /// When we voted on each batch, until its certificate comes.
    batches: BoundedMap<Header, Option<Instant>>,
    /// Each account's latest batch.
    accounts: BoundedMap<Lane, Header>,
}

impl UnderWay {
    pub fn new(hasher: &Hasher) -> Self {
        Self {
            batches: BoundedMap::new(hasher.clone(), ROOM),
            accounts: BoundedMap::new(hasher.clone(), ROOM),
        }
    }

    pub fn on_voted(&mut self, batch: &Batch, now: Instant) {
        let header = batch.header();
        self.batches.get_or_insert_with(header, 1, || Some(now));
        for run in batch.runs() {
            let sender = batch.transfers()[run.start].lane();
            *self.accounts.get_or_insert_with(sender, 1, || header) = header;
        }
    }

    pub fn on_certificate(&mut self, header: &Header) {
        if let Some(voted_at) = self.batches.get_mut(header) {
            *voted_at = None;
        }
    }

    /// When we voted on the account's latest try, if that is under way.
    pub fn since(&self, sender: &Lane) -> Option<Instant> {
        *self.batches.get(self.accounts.get(sender)?)?
    }

    pub fn forget_old(&mut self, now: Instant) {
        let is_over = |at: &Option<Instant>| at.is_none_or(|at| now >= at + MAX_LOCK_TIMEOUT);
        while self.batches.pop_oldest_if(is_over).is_some() {}
        let has_ended = |header: &Header| self.batches.get(header).is_none_or(is_over);
        while self.accounts.pop_oldest_if(has_ended).is_some() {}
    }
}
