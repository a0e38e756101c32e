//! On duty: a validator gathers the overdue transfers that holders send it, and does a gateway's job.
//!
//! It first accepts them as it would any batch, so it issues only what it would vote for. Where it meets
//! a conflict, it tells the holder, whose readers then stop waiting for that lock.

use super::{Audience, Event, Validator};
use lantern_protocol::{
    Address, Certificate, Entry, Equivocation, Header, MAX_BATCH, Millis, Shortfall, SignedBatch, Slot,
    ValidatorId, Vote,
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
/// The most proofs sent back for one batch. The others are in the feed.
const MAX_PROOFS: usize = 16;

/// A batch that this validator issued. Unlike a gateway, it answers nobody, so it need not count leaf by leaf.
#[derive(Debug, Default)]
struct Flight {
    votes: BTreeMap<ValidatorId, Vote>,
    issued_at: Millis,
    /// When to send a certificate that is not complete.
    send_at: Option<Millis>,
    /// What the last certificate sent fell short by.
    sent: Option<Vec<Shortfall>>,
    /// The senders whose equivocation everyone has been told of.
    exposed: BTreeSet<Address>,
}

#[derive(Debug, Default)]
pub(super) struct Duty {
    /// Whose transfers each holder has sent since the last batch.
    senders: BTreeMap<ValidatorId, Vec<Address>>,
    issue_at: Millis,
    flights: BTreeMap<Header, Flight>,
}

impl Validator {
    pub(super) fn on_finish(&mut self, holder: ValidatorId, signed: &SignedBatch) {
        let senders = self.worth_trying(signed);
        let Ok(verdict) = self.accept(signed) else { return };
        self.gather(holder, senders);
        let conflicts = verdict.refusals.iter().filter_map(|refusal| match refusal {
            Refusal::Conflict(other) => self.contested.get(&other.transfer.sender).copied(),
            _ => None,
        });
        for proof in conflicts.take(MAX_PROOFS).collect::<Vec<_>>() {
            self.tell(Audience::One(holder), Request::Deliver(Entry::Equivocation(Box::new(proof))));
        }
    }

    pub(super) fn gather(&mut self, holder: ValidatorId, mut senders: Vec<Address>) {
        senders.retain(|sender| self.locks.of(sender).is_some());
        let duty = &mut self.finisher.duty;
        if duty.senders.values().all(Vec::is_empty) {
            duty.issue_at = self.now.steady + GATHER;
        }
        let theirs = duty.senders.entry(holder).or_default();
        theirs.extend(senders);
        theirs.truncate(MAX_BATCH);
    }

    pub(super) fn do_duty(&mut self) {
        let (now, timeout) = (self.now.steady, 2 * self.network.parameters().delay_ms);
        let duty = &mut self.finisher.duty;
        duty.flights.retain(|_, flight| now < flight.issued_at + timeout);
        let lingering = duty.flights.iter().filter(|(_, flight)| flight.send_at.is_some_and(|at| at <= now));
        for header in lingering.map(|(header, _)| *header).collect::<Vec<_>>() {
            self.certify(header);
        }
        if now >= self.finisher.duty.issue_at {
            self.issue();
        }
    }

    fn issue(&mut self) {
        // One from each holder in turn, in a secret order, so that liars cannot fill the batch.
        let lists = std::mem::take(&mut self.finisher.duty.senders);
        let holders = self.in_secret_order(lists.keys().copied());
        let longest = lists.values().map(Vec::len).max().unwrap_or(0);
        let nth_of_each =
            |at: usize| holders.iter().map(|holder| &lists[holder]).filter_map(move |list| list.get(at));
        let (in_turn, mut seen) = ((0..longest).flat_map(nth_of_each), BTreeSet::new());
        let senders = in_turn.filter(|sender| seen.insert(*sender)).take(self.ration(MAX_SENDERS));
        let stuck = senders.flat_map(|sender| self.live_locks(sender)).take(MAX_BATCH).collect();
        let Ok(signed) = SignedBatch::new(self.now.wall, stuck) else { return };
        let Ok((vote, _)) = self.vote(&signed) else { return };
        let flight =
            Flight { votes: [(self.me, vote)].into(), issued_at: self.now.steady, ..Flight::default() };
        self.finisher.duty.flights.insert(signed.batch.header(), flight);
        self.tell(Audience::All, Request::Vote(signed));
    }

    /// A voter holds a rival to a transfer that we issued. Everyone is told, since our feed may not do: those
    /// who once passed the proof over, for one on a lower slot, never fetch it again.
    pub(super) fn on_refusals(&mut self, header: &Header, refusals: &[Refusal]) {
        for refusal in refusals {
            if let Refusal::Conflict(second) = refusal
                && let Slot { sender, sequence } = second.transfer.slot()
                && let Some(lock) = self.locks.of(&sender).and_then(|locked| locked.get(sequence))
                && let Some(&first) = lock.against(&second.transfer)
                && let Some(Flight { exposed, .. }) = self.finisher.duty.flights.get_mut(header)
                && exposed.len() < MAX_PROOFS
                && exposed.insert(sender)
            {
                let proof = Equivocation { first, second: **second };
                self.learn_equivocation(proof);
                self.tell(Audience::All, Request::Deliver(Entry::Equivocation(Box::new(proof))));
            }
        }
    }

    pub(super) fn on_vote(&mut self, header: Header, vote: Vote) {
        let Some(flight) = self.finisher.duty.flights.get_mut(&header) else { return };
        flight.votes.entry(vote.voter).or_insert(vote);
        let whole = flight.votes.values().filter(|vote| vote.shortfalls.is_empty()).count();
        if whole >= self.network.quorum() {
            flight.votes.retain(|_, vote| vote.shortfalls.is_empty());
            self.certify(header);
        } else if flight.votes.len() >= self.network.quorum() {
            flight.send_at.get_or_insert(self.now.steady + LINGER);
        }
    }

    fn certify(&mut self, header: Header) {
        let flights = &mut self.finisher.duty.flights;
        let flight = flights.get_mut(&header).expect("the batch is in flight");
        let certificate = Certificate { header, votes: flight.votes.values().cloned().collect() };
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
