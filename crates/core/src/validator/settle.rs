//! Settling: a certified transfer is applied when it is next in its account and the balance covers it.
//! Otherwise it is parked, and wakes when its predecessor or a credit arrives. A repeat does nothing.
//!
//! So the ledger is a function of the *set* of certified transfers, and a certificate may be delivered
//! however late, often or out of order (P7). An entry goes in the feed only if it adds to that set.

use super::{
    Event, Record, Room, Source, Validator,
    ledger::{Applied, Rows, WARM},
};
use lantern_protocol::{
    Address, Certificate, Entry, EntryId, Transfer, ValidatorId,
    wire::{Delivery, Rejection},
};
use std::{ops::Range, sync::Arc};

/// An entry, and its index in the log.
#[derive(Clone, Debug)]
pub(super) struct Learnt {
    pub entry: Arc<Entry>,
    pub id: EntryId,
    pub index: u64,
}

impl Validator {
    /// Settles a batch that was sent for a vote. If it is forgotten, the feeds will bring it back.
    pub(super) fn on_certificate(&mut self, certificate: Certificate) {
        let Some(seen) = self.batches.get_mut(&certificate.header) else {
            return;
        };
        let (batch, voted_at) = (seen.batch.clone(), seen.at);
        if self.has_no_room() {
            return self.outbox.count(Event::Shed);
        }
        let transfers = certificate.header.leaves;
        // Only news is timed, or anyone could make certificates look slow by repeating an old one.
        if self.learn(Entry::Batch(batch, certificate), None) {
            self.finisher.observe(voted_at, self.now.steady, transfers);
        }
    }

    pub(super) fn deliver(&mut self, from: Source, entry: Entry) -> Result<Delivery, Rejection> {
        // An entry without news leaves no trace. Anyone can send any number, and they would push out those that a cut
        // may name. If a cut does name this one, it is in the proposer's feed, and we will fetch it from there.
        if self.has_settled(&entry) {
            return Ok(Delivery::Settled);
        }

        // A gateway passes on anyone's receipts, but the batches that it delivers are its own.
        let is_gateways_own = matches!((from, &entry), (Source::Gateway(_), Entry::Batch(..)));
        if self.has_no_room() || (self.parked.is_half_full() && !is_gateways_own) {
            return Err(Rejection::Busy);
        }
        self.learn(entry.clone(), None);
        Ok(if self.has_settled(&entry) {
            Delivery::Settled
        } else {
            Delivery::Parked
        })
    }

    /// Whether all that `entry` certifies has settled.
    pub(super) fn has_settled(&self, entry: &Entry) -> bool {
        let mut lasts = entry
            .certified(&self.network)
            .into_iter()
            .map(|run| &entry.transfers()[run.end - 1]);
        lasts.all(|last| last.sequence < self.ledger.next(&last.sender))
    }

    /// Whether entries that nobody asked for must be dropped.
    fn has_no_room(&self) -> bool {
        self.parked.is_full() || self.room == Room::Full
    }

    /// Takes in a verified entry, from `source`'s feed or from elsewhere. Returns whether it held news.
    pub(super) fn learn(&mut self, entry: Entry, source: Option<ValidatorId>) -> bool {
        let mut is_news = false;
        // With the batch at hand, a receipt's votes settle all that they cover, and give every recipient a receipt.
        if let Entry::Receipt(run) = &entry
            && let certificate = &run.receipt().certificate
            && let Some(seen) = self.batches.get_mut(&certificate.header)
        {
            let whole = Entry::Batch(seen.batch.clone(), certificate.clone());
            is_news = self.learn_exactly(whole, source);
        }
        is_news | self.learn_exactly(entry, source)
    }

    fn learn_exactly(&mut self, mut entry: Entry, source: Option<ValidatorId>) -> bool {
        let certified = entry.certified(&self.network);
        let listing = entry.listing_from(&certified);
        let id = listing.id();
        if self.feed.knows(&id) {
            return false;
        }

        // A batch may have many certificates. They share one copy of it, in memory and in the log.
        let mut logged_at = None;
        if let Entry::Batch(batch, _) = &mut entry {
            if let Some((kept, record)) = self.outlines.kept(batch) {
                *batch = kept;
                logged_at = record;
            }
            self.outlines.keep(self.now.steady, batch);
        }

        let learnt = Learnt {
            entry: Arc::new(entry),
            id,
            index: self.outbox.end(),
        };
        let is_news = self.absorb(&learnt, certified, source);
        let body = self.prune_young(&learnt.entry).or(logged_at);
        if !is_news {
            self.feed.pass_over(id);
            return false;
        }
        let record = match (&*learnt.entry, body) {
            (Entry::Batch(_, certificate), Some(body)) => {
                Record::Certified(body, certificate.clone())
            }
            _ => {
                self.outlines.logged(&learnt.entry, learnt.index);
                Record::Learnt(learnt.entry)
            }
        };
        assert_eq!(
            self.outbox.append(record),
            learnt.index,
            "absorbing appends nothing"
        );
        self.feed.push(learnt.index, id, listing, body);
        true
    }

    /// Strikes what has settled from a batch's young locks. Returns the record that holds the batch.
    fn prune_young(&mut self, entry: &Entry) -> Option<u64> {
        let Entry::Batch(batch, _) = entry else {
            return None;
        };
        let seen = self.batches.get_mut(&batch.header())?;
        let open = self.outlines.open(entry);
        seen.young.retain(|run| {
            let last = run.end - 1;
            open.as_ref().is_none_or(|open| open.contains(last))
                && self.locks.has(batch.transfers()[last].slot())
        });
        seen.record
    }

    /// Applies or parks the `certified` runs of `learnt`. Returns whether any of it was news.
    pub(super) fn absorb(
        &mut self,
        learnt: &Learnt,
        certified: Vec<Range<usize>>,
        source: Option<ValidatorId>,
    ) -> bool {
        // In a backlog a batch has several certificates. Only the first should cost a pass over its accounts.
        let mut leaves: Vec<_> = certified.into_iter().flatten().collect();
        if let Some(open) = self.outlines.open(&learnt.entry) {
            leaves.retain(|&leaf| open.contains(leaf));
        }
        let (mut settled, mut repeated, mut stirred, mut parked) =
            (Vec::new(), Vec::new(), Vec::new(), false);
        let known_rows = self.rows_of(&learnt.entry);
        for leaves in leaves.chunks(WARM) {
            let rows =
                self.warm_for_settling(learnt.entry.transfers(), known_rows.as_deref(), leaves);
            for (&leaf, rows) in leaves.iter().zip(rows) {
                match self.apply(
                    &learnt.entry.transfers()[leaf],
                    rows,
                    learnt.index,
                    &mut stirred,
                ) {
                    Applied::Now => settled.push(leaf as u16),
                    Applied::NotYet => parked |= self.parked.insert(learnt, leaf, source),
                    Applied::Before => repeated.push(leaf as u16),
                }
            }
        }
        if let Some(open) = self.outlines.open(&learnt.entry) {
            settled
                .iter()
                .chain(&repeated)
                .for_each(|&leaf| open.remove(leaf.into()));
        }
        if self.replaying {
            // The checkpoint holds these already, but their receipts are here.
            for leaf in repeated.into_iter().map(usize::from) {
                self.history
                    .push(&learnt.entry.transfers()[leaf], learnt.index, false);
            }
        }
        if parked {
            self.outbox.count(Event::Parked);
        }
        let is_news = parked || !settled.is_empty();
        self.recent.push(self.now.steady, learnt, &settled);
        self.wake(stirred);
        is_news
    }

    /// The rows that a vote on the batch of `entry` found.
    fn rows_of(&mut self, entry: &Entry) -> Option<Arc<[Rows]>> {
        let Entry::Batch(batch, _) = entry else {
            return None;
        };
        self.batches
            .get_mut(&batch.header())
            .map(|seen| seen.rows.clone())
    }

    /// Brings all that it takes to apply `leaves` into the processor's cache, and returns their rows.
    fn warm_for_settling(
        &self,
        transfers: &[Transfer],
        known: Option<&[Rows]>,
        leaves: &[usize],
    ) -> Vec<Rows> {
        let ahead = leaves.iter().map(|&leaf| &transfers[leaf]);
        let rows = match known {
            Some(known) => leaves.iter().map(|&leaf| known[leaf]).collect(),
            None => self.ledger.locate(ahead.clone()),
        };

        self.locks
            .warm(ahead.clone().map(|transfer| &transfer.sender));
        self.ledger
            .warm(ahead.zip(&rows).flat_map(|(transfer, rows)| {
                [
                    (&transfer.sender, rows.sender),
                    (&transfer.recipient, rows.recipient),
                ]
            }));
        rows
    }

    /// Applies one transfer, and notes in `stirred` the accounts whose parked transfers it may free.
    fn apply(
        &mut self,
        transfer: &Transfer,
        rows: Rows,
        record: u64,
        stirred: &mut Vec<Address>,
    ) -> Applied {
        let applied = self.ledger.apply(transfer, rows);
        if applied == Applied::Now {
            let is_beaten = self.locks.release(transfer);
            if is_beaten {
                self.outbox.count(Event::Beaten);
            }
            if self.forgotten.has(&transfer.sender) {
                self.bound_forgotten(transfer.sender);
            }
            // While replaying, a lock that this beat may be in a part of the log that is gone.
            self.history
                .push(transfer, record, !is_beaten && !self.replaying);
            if let Some(&proof) = self.contested.get(&transfer.sender)
                && proof.slot().sequence <= transfer.sequence
            {
                self.contested.remove(&transfer.sender);
                self.finisher.overdue.thaw(proof, self.now.steady);
            }
            stirred.extend(
                [transfer.sender, transfer.recipient]
                    .into_iter()
                    .filter(|it| self.parked.has(it)),
            );
        }
        applied
    }

    fn wake(&mut self, mut stirred: Vec<Address>) {
        while let Some(sender) = stirred.pop() {
            let Some((learnt, leaf)) = self.parked.first(&sender) else {
                continue;
            };
            let learnt = learnt.clone();
            match self.apply(
                &learnt.entry.transfers()[leaf],
                Rows::UNKNOWN,
                learnt.index,
                &mut stirred,
            ) {
                Applied::NotYet => continue,
                // Another entry brought the same transfer, once it could be applied.
                Applied::Before => stirred.push(sender),
                Applied::Now => {
                    self.recent.push_woken(self.now.steady, &learnt, leaf);
                    self.outbox.count(Event::Woke);
                }
            }
            self.parked.remove_first(&sender);
        }
    }

    /// Puts an entry that is already absorbed in the feed.
    pub(super) fn list(&mut self, entry: Arc<Entry>) {
        let listing = entry.listing(&self.network);
        let index = self.outbox.append(Record::Learnt(entry));
        self.feed.push(index, listing.id(), listing, None);
    }
}
