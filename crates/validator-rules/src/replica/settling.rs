//! Taking in certificates: which to accept, and what to update once [`Safety::settle`](lantern_safety::Safety::settle)
//! has applied one.
//!
//! Parked entries take memory. Any certificate may be dropped to bound that, since peers' feeds will bring it back. But
//! a validator that drops its gateways' certificates soon stops voting. So what anyone may deliver can take only half of
//! their room, and what is fetched from peers has room of its own.

use super::{Feed, Listed, Replica, delay::CertificateDelay, indexes::newly_settled};
use crate::{
    caller::Source,
    disk::DiskPressure,
    event::Event,
    weight::{entry_weight, repeats_weight},
};
use lantern_protocol::{
    Certificate, CertifiedSet, Entry, EntryId, Header, ValidatorId,
    wire::{Delivery, RequestError},
};
use lantern_safety::{CertifiedEntry, Known, Settled};
use std::sync::Arc;

impl Replica {
    /// Settles a batch that was sent for a vote. If we have forgotten the batch, the feeds will bring it back.
    pub fn on_certificate(&mut self, from: Source, certificate: Certificate) {
        if matches!(from, Source::Validator(_))
            && certificate.votes.len() >= self.network().quorum()
        {
            let issued = lantern_safety::WallTime(certificate.header.issued);
            (self.overdue.time).on_certificate(self.now.steady, self.now.wall, issued);
            if let Some(seen) = self.batches.get(&certificate.header) {
                self.overdue.on_quorum(&seen.batch);
            }
        }
        let Some(seen) = self.batches.get(&certificate.header) else {
            return;
        };
        if self.has_no_room() || self.shuns(from) {
            return self.count(Event::Shed);
        }

        // Only news is timed, or anyone could make certificates look slow by repeating an old one.
        let voted_at = seen.at;
        let transfers = certificate.header.leaves;

        // A batch's first certificate was paid for by its votes. But a liar can make thousands more, that each add a little.
        let open = self.certified_sets.open(&certificate.header);
        let is_first = open.is_none_or(|open| open.count() == u32::from(transfers));
        let is_free = match from {
            Source::Gateway(_) => true,
            Source::Validator(peer) => is_first || peer == self.me,
            // A liar that is shunned can come back as a stranger, with a stock of small batches.
            Source::Stranger(_) => is_first && self.defences.shunned.is_empty(),
        };
        let entry = Entry::Batch(seen.batch.clone(), certificate);
        let is_news = match is_free {
            true => Some(self.learn(entry, None)),
            false => self.learn_metered(from, entry),
        };
        match is_news {
            Some(true) => {
                (self.certificate_delay).observe(voted_at, self.now.steady, transfers.into())
            }
            Some(false) => {}
            None => self.count(Event::Shed),
        }
    }

    /// Whether a certificate for this batch would be logged without it.
    pub(super) fn is_logged(&self, header: &Header) -> bool {
        self.batches
            .get(header)
            .is_some_and(|seen| seen.record.is_some())
            || self.certified_sets.is_logged(header)
    }

    /// Takes an entry that a caller brought unasked.
    pub fn deliver(&mut self, from: Source, entry: Entry) -> Result<Delivery, RequestError> {
        // Anyone can send any number of entries with no news, so those must leave no trace: they would push out the ones
        // that a cut may name. If a cut does name this one, it is in the proposer's feed, and we will fetch it from there.
        if self.has_settled(&entry) {
            return Ok(Delivery::Settled);
        }

        // A gateway passes on anyone's receipts, but the batches that it delivers are its own.
        let is_gateways_own = matches!((from, &entry), (Source::Gateway(_), Entry::Batch(..)));
        let is_half_full = self.indexes.parked_bytes.unasked() > self.parked_limit / 2;
        let is_room_kept = is_half_full || self.disk_pressure == DiskPressure::OverBudget;
        if self.has_no_room() || self.shuns(from) || (is_room_kept && !is_gateways_own) {
            return Err(RequestError::Busy);
        }

        if is_gateways_own {
            self.learn(entry.clone(), None);
        } else if self.learn_metered(from, entry.clone()).is_none() {
            self.count(Event::Shed);
            return Err(RequestError::Busy);
        }
        if self.has_settled(&entry) {
            Ok(Delivery::Settled)
        } else {
            Ok(Delivery::Parked)
        }
    }

    /// Whether entries that we did not ask for must be dropped.
    fn has_no_room(&self) -> bool {
        self.is_parking_full() || self.disk_pressure == DiskPressure::Full
    }

    pub(super) fn is_parking_full(&self) -> bool {
        self.indexes.parked_bytes.unasked() > self.parked_limit
    }

    /// Whether the room for parking fetched entries is full, and `peer` brought more than its share of them.
    pub fn is_crowded_by(&self, peer: ValidatorId) -> bool {
        let parked = &self.indexes.parked_bytes;
        parked.fetched() > 2 * self.parked_limit
            && parked.fetched_from(peer) >= parked.fetched() / self.network.size()
    }

    /// Takes in a verified entry, from a peer's feed or from elsewhere. Returns whether it held news.
    pub fn learn(&mut self, entry: Entry, fetched_from: Option<ValidatorId>) -> bool {
        if let (Some(peer), Entry::Receipt(_)) = (fetched_from, &entry) {
            self.observations.of(peer).receipts_fetched += 1;
        }
        let is_news = self
            .widened(&entry)
            .is_some_and(|whole| self.settle(whole, fetched_from));
        is_news | self.settle(entry, fetched_from)
    }

    /// A receipt holds its batch's whole certificate. If we have that batch, we can settle all that the certificate
    /// covers, and then have a receipt for every recipient.
    fn widened(&self, entry: &Entry) -> Option<Entry> {
        let Entry::Receipt(run) = entry else {
            return None;
        };
        let certificate = &run.receipt().certificate;
        let seen = self.batches.get(&certificate.header)?;
        Some(Entry::Batch(seen.batch.clone(), certificate.clone()))
    }

    fn settle(&mut self, entry: Entry, fetched_from: Option<ValidatorId>) -> bool {
        let plan = self.long_runs.plan(&entry, self.safety.wal().end());
        let mut certified = CertifiedEntry::new(&self.network, Arc::new(entry));
        if self.feed.knows(&certified.id()) {
            return false;
        }

        // If its news is settled by receipts, the batch is then no news, and is not logged. It is still kept in case a cut names it.
        let mut is_news = false;
        for receipt in self.thinned(&certified).unwrap_or_default() {
            is_news |= self.settle(receipt, fetched_from);
        }

        // In a backlog a batch has several certificates. They share one copy of it, in memory and in the log, and only
        // the first costs a pass over its accounts.
        let mut known = Known::default();
        let mut rows = None;
        if let Some(batch) = certified.batch() {
            let seen = self.batches.get(&batch.header());
            let kept = self.certified_sets.keep(self.now.steady, batch);
            rows = seen.map(|seen| &*seen.rows);
            known.open = Some(&kept.open);
            known.batch_record = seen.and_then(|seen| seen.record).or(kept.record);
            certified.share_batch(kept.batch.clone());
        }
        known.extension = plan.as_ref().and_then(|plan| plan.extension.as_ref());
        let batch_record = known.batch_record;
        let batch = certified.batch().map(Arc::as_ref);
        let mut hints = self.indexes.caches.for_settling(batch, rows);
        let settled = self.safety.settle(certified, known, &mut hints);
        self.index_settled(&settled, fetched_from);

        if !settled.is_news() {
            self.feed.pass_over(settled.entry.id);
            return is_news;
        }
        if plan.as_ref().is_some_and(|plan| plan.extension.is_some()) {
            // A restart replays it whole, and a peer that lags fetches it whole. So it brings a checkpoint as much nearer.
            self.indexes.log_weight += entry_weight(&settled.entry.entry) as u64;
        }
        match batch_record {
            Some(_) => self.indexes.log_weight += repeats_weight(&settled),
            None => self.certified_sets.on_logged(&settled.entry),
        }
        let batch_record = batch_record.or_else(|| self.long_runs.on_logged(plan?));
        self.feed.push(Listed {
            index: settled.entry.index,
            id: settled.entry.id,
            listing: settled.listing,
            batch_record,
        });
        true
    }

    fn index_settled(&mut self, settled: &Settled, fetched_from: Option<ValidatorId>) {
        let now = self.now.steady;
        self.count_times(Event::Parked, settled.has_parked.into());
        self.count_times(Event::Woke, settled.woken.len());
        self.count_times(Event::Beaten, settled.beaten);
        self.count_times(Event::ImpossibleOpening, settled.impossible);

        self.note_signers(settled);
        if settled.is_news() {
            self.undo.on_logged(&settled.entry);
        }
        self.undo.push(now, &settled.entry, &settled.applied);
        for (entry, leaf) in &settled.woken {
            self.undo.push(now, entry, &[*leaf as u16]);
        }
        for proof in self.indexes.on_settled(settled, fetched_from) {
            self.overdue.thaw(proof.slot().lane(), Some(proof), now);
        }
        for &lane in &settled.closed {
            self.forget_if_spent(&lane);
            self.indexes.dropped.bound(&self.safety, lane);
        }
        for (_, transfer) in newly_settled(settled) {
            self.unblock(transfer);
            if self.indexes.dropped.has(&transfer.lane()) {
                self.indexes.dropped.bound(&self.safety, transfer.lane());
            }
        }

        if let Entry::Batch(batch, _) = &*settled.entry.entry {
            let header = batch.header();
            let done = settled.applied.iter().chain(&settled.repeated);
            let open = self.certified_sets.mark_settled(&header, done.copied());

            // The first test is only to spare the second, which is a lookup.
            self.batches.retain_recent_runs(&header, |last_leaf| {
                open.is_none_or(|open| open.contains(last_leaf))
                    && self.safety.locks().has(batch.transfers()[last_leaf].slot())
            });
        }
    }

    pub fn certificate_delay(&self) -> &CertificateDelay {
        &self.certificate_delay
    }

    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// Whether we have the batch that `certified_set` is of.
    pub fn can_judge(&self, certified_set: &CertifiedSet) -> bool {
        self.certified_sets.can_judge(certified_set)
    }

    /// Whether all that `certified_set` covers is known to have settled, so that its entry need not be fetched.
    pub fn is_redundant(&mut self, certified_set: &CertifiedSet) -> bool {
        self.certified_sets
            .is_redundant(self.safety.ledger(), certified_set)
    }

    /// Remembers an entry that [is redundant](Self::is_redundant), so that no feed offers it again, and in case a cut names it.
    pub fn remember_unfetched(&mut self, id: EntryId, certified_set: &CertifiedSet) {
        self.certified_sets
            .note_unfetched(self.now.steady, id, certified_set);
        self.feed.pass_over(id);
    }
}
