//! Reads a record, one event at a time.

use crate::{
    Act, Event, Ledger, Micros, Promise, Setup, Summary,
    books::{Books, Bounds},
    bytes::{
        Hash, Header, Inclusion, Reader, Shown, Transfer, Vote, follow_run, name, parse, prefix,
        read_batch,
    },
    committee::Committee,
    judge::audit,
    reads::{self, Reads},
    team::Share,
    votes::Pool,
};
use std::{collections::BTreeMap, io};

/// Checks one record as it is made.
pub struct Checker {
    share: Share,
    committee: Committee,
    books: Books,
    pool: Pool,
    reads: Reads,
    summary: Summary,
    patience: Micros,
    /// When the last outage ended, unless one is going on.
    healed: Option<Micros>,
    /// The honest payments that have no receipt yet, and when each was sent.
    waiting: BTreeMap<Hash, (Transfer, Micros)>,
}

impl Checker {
    /// A checker that has seen nothing yet. Fails if the genesis is malformed.
    pub fn new(setup: Setup) -> io::Result<Self> {
        Self::with_share(&setup, Share::WHOLE)
    }

    pub(crate) fn with_share(setup: &Setup, share: Share) -> io::Result<Self> {
        let committee =
            Committee::new(&setup.genesis).ok_or(io::Error::other("the genesis is malformed"))?;
        Ok(Self {
            share,
            books: Books::new(setup, committee.reserve),
            pool: Pool::new(setup, committee.quorum()),
            reads: Reads::new(setup),
            summary: Summary::new(setup, committee.supply),
            committee,
            patience: setup.patience,
            healed: Some(0),
            waiting: BTreeMap::new(),
        })
    }

    /// Takes the next event, which happened at `at`.
    pub fn record(&mut self, at: Micros, event: &Event) {
        if let Some(bounds) = self.follow(at, event) {
            self.read(at, event, &bounds);
        }
    }

    /// Takes its share of an event. Of a read, it only returns that share's bounds.
    pub(crate) fn follow(&mut self, at: Micros, event: &Event) -> Option<Bounds> {
        self.summary.watch.tick(at, &self.books);
        let share = self.share;
        match event {
            Event::Sent(transfer, _) | Event::Refused(transfer) | Event::Delivered(transfer)
                if !share.has(&prefix(transfer)) => {}
            Event::Sent(transfer, act) => self.send(at, Transfer::new(transfer), *act),
            Event::Receipt(bytes) => {
                self.confirm(at, bytes, |reader| Some(vec![Inclusion::read(reader)?]))
            }
            Event::Bundle(bytes) => self.confirm(at, bytes, |reader| reader.list(Inclusion::read)),
            Event::Refused(transfer) => self.refuse(&Transfer::new(transfer)),
            Event::Delivered(transfer) => self.deliver(&Transfer::new(transfer)),
            Event::Batch(bytes) => {
                if let Some((header, placed)) = parse(bytes, read_batch) {
                    self.pool.place(
                        header,
                        at,
                        placed
                            .into_iter()
                            .filter(|placed| share.has(&placed.transfer.sender)),
                    );
                }
            }
            Event::Vote(bytes) => {
                if let Some((header, vote)) = parse(bytes, |reader| {
                    Some((Header::read(reader)?, Vote::read(reader)?))
                }) {
                    let votes = self.committee.genuine(&header, vec![vote]);
                    self.count(at, &header, &votes);
                }
            }
            Event::ReadBegan { .. } | Event::ReadEnded { .. } => {}
            Event::Snapshot(..) if !share.is_first() => {}
            Event::Snapshot(validator, accounts) => {
                let mut ledger = Ledger::new(crate::Comparison::Exact);
                ledger.add(accounts);
                audit(
                    *validator,
                    &ledger,
                    self.summary.supply,
                    &mut self.summary.verdict,
                );
            }
            Event::Fault(validator, fault) => self.summary.faults.push((*validator, *fault, at)),
            Event::Committee(number, keys) => self.committee.succeed(*number, keys),
            Event::Outage => {
                // An outage excuses the payments that are waiting, but not those that were late
                // before it began.
                let waiting = std::mem::take(&mut self.waiting).into_iter();
                self.waiting = waiting
                    .filter(|(_, (transfer, sent))| self.in_time(at, transfer, *sent))
                    .collect();
                self.healed = None;
            }
            Event::Healed => self.healed = self.healed.or(Some(at)),
        }

        event
            .query()
            .map(|query| self.books.bounds(&prefix(&query[16..])))
    }

    /// Takes the beginning or the end of a read, given its account's `bounds` at that moment.
    pub(crate) fn read(&mut self, at: Micros, event: &Event, bounds: &Bounds) {
        match event {
            Event::ReadBegan { query, opening } => self.reads.begin(at, *query, *opening, bounds),
            Event::ReadEnded { query, proof: None } => self.reads.give_up(query),
            Event::ReadEnded {
                query,
                proof: Some(proof),
            } => self.answer(at, query, proof, bounds),
            _ => unreachable!("only a read has bounds"),
        }
    }

    /// Ends the record. Every honest payment must have its receipt by now.
    pub fn finish(self) -> Summary {
        let Self {
            mut books,
            pool,
            reads,
            mut summary,
            waiting,
            ..
        } = self;
        for (transfer, _) in waiting
            .values()
            .filter(|(transfer, _)| !books.equivocated(transfer.slot()))
        {
            summary
                .verdict
                .violate(Promise::Live, format!("{transfer} was never confirmed"));
        }

        summary.watch.tick(Micros::MAX, &books);
        pool.finish(&mut books, &mut summary);
        books.finish(&mut summary);
        if summary.is_exact() {
            summary.detail.shown = reads.shown.into_iter().collect();
            summary.detail.shown.sort_unstable();
        }
        summary
    }

    fn send(&mut self, at: Micros, transfer: Transfer, act: Act) {
        if !self.books.send(transfer, act, &mut self.summary) {
            return;
        }
        match act {
            Act::Pay if !self.books.equivocated(transfer.slot()) => {
                self.summary.verdict.saw(Promise::Live, 1);
                self.waiting.insert(transfer.id, (transfer, at));
            }
            Act::Abandon => self.summary.verdict.saw(Promise::Finishable, 1),
            Act::Overdraw => self.summary.verdict.saw(Promise::Conserved, 1),
            Act::Pay | Act::Equivocate | Act::Stray => {}
        }
    }

    fn confirm<'a>(
        &mut self,
        at: Micros,
        bytes: &'a [u8],
        inclusions: fn(&mut Reader<'a>) -> Option<Vec<Inclusion<'a>>>,
    ) {
        let parsed = parse(bytes, |reader| {
            Some((
                inclusions(reader)?,
                Header::read(reader)?,
                reader.list(Vote::read)?,
            ))
        });
        let Some((inclusions, header, votes)) = parsed else {
            if self.share.is_first() {
                self.summary
                    .verdict
                    .violate(Promise::Confirmed, "a malformed receipt was accepted");
            }
            return;
        };

        let votes = self.committee.genuine(&header, votes);
        let mut certified = Vec::new();
        let share = self.share;
        let mut predecessors = Vec::new();
        let runs = inclusions.chunk_by(Inclusion::is_continued_by);
        let ours = runs.filter(|run| run.iter().any(|inclusion| share.has(&inclusion.sender())));
        for Shown {
            mut transfers,
            is_included: included,
        } in ours.flat_map(|run| follow_run(run, &header))
        {
            let placed = transfers.pop().expect("an inclusion has its own transfer");
            let transfer = placed.transfer;
            if included && self.books.equivocated(transfer.slot()) {
                self.pool.place(header, 0, [placed]);
            }
            let signers = votes
                .iter()
                .filter(|vote| included && vote.covers(&placed))
                .count();
            self.summary.verdict.saw(Promise::Confirmed, 1);
            if signers >= self.committee.quorum() {
                predecessors.extend(transfers.iter().map(|placed| placed.transfer));
                certified.push(transfer);
            } else {
                let how =
                    format!("a receipt for {transfer} was accepted with {signers} good votes");
                self.summary.verdict.violate(Promise::Confirmed, how);
            }
        }

        self.count(at, &header, &votes);
        // A receipt proves its whole run, but a client waits for each transfer's own.
        for transfer in predecessors {
            self.books.certify(&transfer, &mut self.summary);
        }
        for transfer in certified {
            self.books.certify(&transfer, &mut self.summary);
            if let Some((_, sent)) = self.waiting.remove(&transfer.id) {
                self.in_time(at, &transfer, sent);
            }
        }
    }

    fn count(&mut self, at: Micros, header: &Header, votes: &[Vote]) {
        votes.iter().for_each(|vote| {
            self.pool
                .count(at, header, vote, &mut self.books, &mut self.summary)
        });
    }

    /// Reports a payment that has waited too long, and otherwise returns true.
    fn in_time(&mut self, at: Micros, transfer: &Transfer, sent: Micros) -> bool {
        let waited = self
            .healed
            .map_or(0, |healed| at.saturating_sub(sent.max(healed)));
        let late = waited > self.patience && !self.books.equivocated(transfer.slot());
        if late {
            self.summary.verdict.violate(
                Promise::Live,
                format!("{transfer} waited {} ms", waited / 1000),
            );
        }
        !late
    }

    fn refuse(&mut self, transfer: &Transfer) {
        if !self.books.equivocated(transfer.slot()) && self.waiting.remove(&transfer.id).is_some() {
            self.summary
                .verdict
                .violate(Promise::Live, format!("{transfer} was refused for good"));
        }
    }

    fn deliver(&mut self, transfer: &Transfer) {
        self.summary.verdict.saw(Promise::Deliverable, 1);
        self.books.certify(transfer, &mut self.summary);
        self.summary.blame(transfer.slot(), Promise::Deliverable);
        self.books
            .owe(transfer.slot(), Promise::Deliverable, &mut self.summary);
    }

    fn answer(&mut self, at: Micros, query: &[u8; 48], proof: &[u8], bounds: &Bounds) {
        match reads::witnesses(&mut self.committee, query, proof) {
            Some(witnesses) => self
                .reads
                .end(at, query, &witnesses, bounds, &mut self.summary),
            None => {
                let how = format!(
                    "a read of {} was accepted without a quorum",
                    name(&prefix(&query[16..]))
                );
                self.summary.verdict.violate(Promise::Fresh, how);
            }
        }
    }
}
