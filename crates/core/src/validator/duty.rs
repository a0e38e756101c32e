//! On duty: a validator gathers the overdue transfers that holders send it, and does a gateway's job.
//!
//! It first accepts them as it would any batch, so it issues only what it would vote for. It tells everyone of the
//! contests that it finds, so that their readers stop waiting for those locks.
//!
//! It issues one batch at a time. While a quorum has not answered the last, the validators that it needs are slow or
//! away, and more batches would only wait in front of the payments that they have yet to see.

use super::{Audience, Event, Validator};
use lantern_protocol::{
    Address, Certificate, Equivocation, Header, MAX_BATCH, Millis, Shortfall, SignedBatch,
    SignedTransfer, Slot, Transfer, ValidatorId, Vote,
    wire::{Refusal, Request},
};
use std::collections::{BTreeMap, BTreeSet};

/// Long enough for the farthest holder's transfers to arrive, and share one batch with the nearest's.
const GATHER: Millis = 120;
/// How long to wait for votes that may cover more, before sending a certificate that covers a part.
const LINGER: Millis = 200;
/// The most senders in one batch. In a backlog every holder has others to hand over, nearly all of them still with
/// their gateways, and whatever is issued costs the slowest validator as much as a new payment.
const MAX_SENDERS: usize = 1_024;

/// A batch that this validator issued. Unlike a gateway, it answers nobody, so it need not count leaf by leaf.
#[derive(Debug, Default)]
struct Flight {
    votes: BTreeMap<ValidatorId, Vote>,
    issued_at: Millis,
    /// When to send a certificate that is not complete.
    send_at: Option<Millis>,
    /// What the last certificate sent fell short by.
    sent: Option<Vec<Shortfall>>,
}

#[derive(Debug, Default)]
pub(super) struct Duty {
    /// Whose transfers each holder has sent since the last batch.
    senders: BTreeMap<ValidatorId, Vec<Address>>,
    issue_at: Millis,
    flights: BTreeMap<Header, Flight>,
    /// The contests that it has found since the last tick.
    found: Vec<Equivocation>,
}

impl Validator {
    pub(super) fn on_finish(&mut self, holder: ValidatorId, signed: &SignedBatch) {
        // The holder may have missed these when they were found.
        let senders = signed
            .batch
            .runs()
            .map(|run| signed.batch.transfers()[run.start].sender);
        let known: Vec<_> = senders
            .filter_map(|sender| self.contested.get(&sender))
            .copied()
            .collect();
        if !known.is_empty() {
            self.tell(Audience::One(holder), Request::Proofs(known));
        }

        let proofs_before = self.unlogged_proofs.len();
        self.lock_what_is_new(signed);
        self.finisher
            .duty
            .found
            .extend(&self.unlogged_proofs[proofs_before..]);
        self.gather(holder, signed);
    }

    /// Accepts the runs of `signed` that hold a transfer which we have neither settled nor locked. Most holders send
    /// the same ones, and a Byzantine holder can send any that it overhears, so the others must cost us no memory.
    fn lock_what_is_new(&mut self, signed: &SignedBatch) {
        let transfers = signed.batch.transfers();
        let mut new = Vec::new();
        let mut tried_at = Vec::new();
        for run in signed.batch.runs() {
            let sender = transfers[run.start].sender;
            let next = self.ledger.next(&sender);
            let locked = self.locks.of(&sender);
            let is_known = |transfer: &Transfer| {
                let lock = locked.and_then(|locked| locked.get(transfer.sequence));
                transfer.sequence < next
                    || lock.is_some_and(|lock| lock.signed.transfer == *transfer)
            };
            if !transfers[run.clone()].iter().all(is_known) {
                new.extend(run.map(|leaf| signed.get(leaf)));
                tried_at.push((sender, locked.map_or(0, |locked| locked.tried_at)));
            }
        }

        let Ok(new) = SignedBatch::new(signed.batch.header().issued, new) else {
            return;
        };
        if self.accept(&new).is_ok() {
            // Nobody collects votes on a holder's batch, so it does not count as a try.
            tried_at
                .into_iter()
                .for_each(|(sender, at)| self.locks.set_tried_at(&sender, at));
        }
    }

    pub(super) fn gather(&mut self, holder: ValidatorId, signed: &SignedBatch) {
        let senders = signed
            .batch
            .runs()
            .map(|run| signed.batch.transfers()[run.start].sender);
        let handed: Vec<_> = senders
            .filter(|sender| self.locks.of(sender).is_some())
            .collect();

        let duty = &mut self.finisher.duty;
        if duty.senders.values().all(Vec::is_empty) {
            duty.issue_at = self.now.steady + GATHER;
        }
        let theirs = duty.senders.entry(holder).or_default();
        theirs.extend(handed);
        theirs.truncate(MAX_BATCH);
    }

    pub(super) fn do_duty(&mut self) {
        let (now, timeout) = (self.now.steady, 2 * self.network.parameters().delay_ms);
        let duty = &mut self.finisher.duty;
        duty.flights
            .retain(|_, flight| now < flight.issued_at + timeout);
        let lingering = duty
            .flights
            .iter()
            .filter(|(_, flight)| flight.send_at.is_some_and(|at| at <= now));
        for header in lingering.map(|(header, _)| *header).collect::<Vec<_>>() {
            self.certify(header);
        }

        for proofs in std::mem::take(&mut self.finisher.duty.found).chunks(MAX_BATCH) {
            self.tell(Audience::All, Request::Proofs(proofs.to_vec()));
        }
        if now >= self.finisher.duty.issue_at && !self.awaits_votes() {
            self.issue();
        }
    }

    /// Whether a batch that may still be arriving has yet to be answered by a quorum.
    fn awaits_votes(&self) -> bool {
        let delay = self.network.parameters().delay_ms;
        let mut flights = self.finisher.duty.flights.values();
        flights.any(|flight| {
            flight.votes.len() < self.network.quorum() && self.now.steady < flight.issued_at + delay
        })
    }

    /// Takes the transfers for the next batch from what holders have sent. What does not fit, they will send again.
    fn take_gathered(&mut self) -> Vec<SignedTransfer> {
        // One sender from each holder in turn, in a secret order, so that liars cannot fill the batch.
        let lists = std::mem::take(&mut self.finisher.duty.senders);
        let holders = self.in_secret_order(lists.keys().copied());
        let longest = lists.values().map(Vec::len).max().unwrap_or(0);
        let nth_of_each = |at: usize| {
            holders
                .iter()
                .map(|holder| &lists[holder])
                .filter_map(move |list| list.get(at))
        };
        let mut seen = BTreeSet::new();
        let in_turn = (0..longest)
            .flat_map(nth_of_each)
            .filter(|sender| seen.insert(*sender));

        let most = self.ration(MAX_SENDERS);
        let (mut uncontested, mut frozen) = (Vec::new(), Vec::new());
        for sender in in_turn.filter(|sender| self.is_worth_trying(sender)) {
            if self.is_frozen(sender) {
                &mut frozen
            } else {
                &mut uncontested
            }
            .push(sender);
            if uncontested.len() >= most {
                break;
            }
        }
        frozen.truncate(self.frozen_per_turn());

        let senders = uncontested.into_iter().chain(frozen).take(most);
        senders
            .flat_map(|sender| self.finishable_locks(sender))
            .take(MAX_BATCH)
            .collect()
    }

    fn issue(&mut self) {
        let stuck = self.take_gathered();
        let Ok(signed) = SignedBatch::new(self.now.wall, stuck) else {
            return;
        };
        let Ok((vote, _)) = self.vote(&signed) else {
            return;
        };
        let flight = Flight {
            votes: [(self.me, vote)].into(),
            issued_at: self.now.steady,
            ..Flight::default()
        };
        self.finisher
            .duty
            .flights
            .insert(signed.batch.header(), flight);
        self.tell(Audience::All, Request::Vote(signed));
    }

    /// Looks in a voter's refusals for rivals to the transfers that we issued.
    pub(super) fn on_refusals(&mut self, header: &Header, refusals: &[Refusal]) {
        if !self.finisher.duty.flights.contains_key(header) {
            return;
        }
        for refusal in refusals {
            if let Refusal::Conflict(second) = refusal
                && let Slot { sender, sequence } = second.transfer.slot()
                && let Some(lock) = self
                    .locks
                    .of(&sender)
                    .and_then(|locked| locked.get(sequence))
                && let Some(&first) = lock.against(&second.transfer)
            {
                let proof = Equivocation {
                    first,
                    second: **second,
                };
                if self.learn_equivocation(proof) {
                    self.finisher.duty.found.push(proof);
                }
            }
        }
    }

    pub(super) fn on_vote(&mut self, header: Header, vote: Vote) {
        let Some(flight) = self.finisher.duty.flights.get_mut(&header) else {
            return;
        };
        flight.votes.entry(vote.voter).or_insert(vote);
        let whole = flight
            .votes
            .values()
            .filter(|vote| vote.shortfalls.is_empty())
            .count();
        if whole >= self.network.quorum() {
            flight.votes.retain(|_, vote| vote.shortfalls.is_empty());
            self.certify(header);
        } else if flight.votes.len() >= self.network.quorum() {
            let may_yet_vote = |peer| {
                !flight.votes.contains_key(&peer) && self.post.reaches(peer, self.now.steady)
            };
            if self.network.validators().any(may_yet_vote) {
                flight.send_at.get_or_insert(self.now.steady + LINGER);
            } else {
                self.certify(header);
            }
        }
    }

    fn certify(&mut self, header: Header) {
        let flights = &mut self.finisher.duty.flights;
        let flight = flights.get_mut(&header).expect("the batch is in flight");
        let certificate = Certificate {
            header,
            votes: flight.votes.values().cloned().collect(),
        };
        let shortfalls = certificate.shortfalls(&self.network);
        flight.send_at = None;
        if flight.sent.replace(shortfalls.clone()).as_ref() == Some(&shortfalls) {
            return;
        }
        if shortfalls.is_empty() {
            flights.remove(&header);
        }
        self.outbox.count(Event::Finished);
        self.tell(Audience::All, Request::Certify(certificate.clone()));
        self.on_certificate(certificate);
    }
}
