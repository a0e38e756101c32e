//! From a transfer to its receipt.
//!
//! Receipts leave the moment that a quorum covers them. Every certificate that is owed leaves before the
//! next batch, and links keep their order, so a validator has settled a run when the sender's next arrives.

use super::{
    Client, Effect, Failure, Ticket,
    context::{AskId, Context},
    evidence::Evidence,
    flight::{Count, Flight},
    hindrance::Hindrance,
    lookups::{Asker, Found, Lookups},
    pace::{Pace, Wait, Window},
    pool::{Pool, Unpooled},
    relay,
    seniority::Seniority,
};
use lantern_protocol::{
    Address, Bundle, Equivocation, Inclusion, Millis, Prover, Receipt, SignedBatch, SignedTransfer, Slot,
    ValidatorId, api::Code, wire::Reply,
};
use std::{cell::LazyCell, collections::BTreeMap};

/// The transfers a second at which batches are furthest apart.
const FULL_RATE: u64 = 8_000;

/// A batch of this many runs leaves at once: waiting would make its signatures no cheaper to check.
const FULL_BATCH: usize = 2_048;

const MAX_FLIGHTS: usize = 4_096;

/// A validator usually catches up by itself within this. After it, the gateway offers to relay.
const RELAY_AFTER: Millis = 500;

pub struct Paying {
    pool: Pool,
    flights: BTreeMap<AskId, Flight>,
    pub lookups: Lookups,
    evidence: Evidence,
    pace: Pace,
    window: Window,
    hindrance: Hindrance,
    seniority: Seniority,
    /// How many transfers have arrived since the last batch.
    arrived: usize,
}

impl Paying {
    pub fn new(context: &Context) -> Self {
        Self {
            pool: Pool::new(context),
            flights: BTreeMap::new(),
            lookups: Lookups::default(),
            evidence: Evidence::default(),
            pace: Pace::new(context.batch_interval(), FULL_RATE),
            window: Window::new(&context.settings),
            hindrance: Hindrance::new(&context.settings),
            seniority: Seniority::new(context.hasher()),
            arrived: 0,
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.pool.is_empty() || !self.flights.is_empty() || self.lookups.is_busy()
    }

    pub fn window(&self) -> usize {
        self.window.size()
    }

    fn window_for(&self, context: &Context, client: Client) -> usize {
        self.hindrance.limit(context, client).map_or(self.window(), |limit| limit.min(self.window()))
    }

    pub fn is_calm(&self) -> bool {
        self.window.is_calm()
    }

    /// Takes out of `transfers` those that there is no room for, and returns their slots.
    pub fn admit(
        &mut self,
        context: &Context,
        client: Client,
        checking: (usize, usize),
        transfers: &mut Vec<SignedTransfer>,
    ) -> Vec<Slot> {
        let window = self.window_for(context, client);
        let room = |percent| context.clients.room(context.now, client, window, percent, checking);
        // A flood must be cheap to refuse, so what could never fit earns no seniority.
        let excess = transfers.split_off(transfers.len().min(context.clients.trust(context.now, client)));
        let mut admitted = 0;
        let is_refused = |signed: &mut SignedTransfer| {
            let fits = admitted < room(self.seniority.percent(signed.transfer.slot(), context.now));
            admitted += usize::from(fits);
            !fits
        };
        transfers.extract_if(.., is_refused).chain(excess).map(|signed| signed.transfer.slot()).collect()
    }

    pub fn next_batch(&self, context: &Context) -> Option<Millis> {
        let possible =
            self.pool.ready() > 0 && context.peers.has_quorum() && self.flights.len() < MAX_FLIGHTS;
        // Under overload less is admitted. By the rate alone, batches would then get smaller just when their fixed
        // costs can least be borne.
        let least = if self.window.is_calm() { 0 } else { context.batch_interval() };
        possible.then(|| if self.pool.ready() >= FULL_BATCH { 0 } else { self.pace.due_after(least) })
    }

    pub fn submit(&mut self, context: &mut Context, client: Client, ticket: Ticket, all: &[SignedTransfer]) {
        let room = context.clients.room(context.now, client, self.window_for(context, client), 100, (0, 0));
        self.arrived += all.len().min(room);
        self.window.arrived(all.len());
        self.hindrance.window.arrived(all.len());
        for (at, &signed) in all.iter().enumerate() {
            let pooled = if at < room {
                self.pool.insert(context, client, ticket, signed)
            } else {
                Err(Unpooled::Crowded)
            };
            let failure = match pooled {
                Ok(()) => continue,
                Err(Unpooled::Crowded) => Code::Overloaded.into(),
                Err(Unpooled::Rival(first)) => {
                    // The sender equivocated, but this may be the one of the two that was certified.
                    let proof = Box::new(Equivocation { first: *first, second: signed });
                    let asked = context.clients.charge(context.now, client, 5).and_then(|()| {
                        self.lookups.ask(signed.transfer.slot(), Asker::Rival(ticket, proof.clone()), &[])
                    });
                    if asked.is_ok() {
                        continue;
                    }
                    Failure { code: Code::Conflict, proof: Some(proof) }
                }
            };
            context.unconfirm(ticket, signed.transfer.slot(), &failure);
        }
    }

    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: AskId, reply: Reply) {
        match self.flights.get_mut(&id) {
            Some(flight) => flight.hear(context, from, reply),
            None => self.lookups.hear(from, id, reply),
        }
    }

    /// A link has changed, and with it what each flight can hope for.
    pub fn recount(&mut self) {
        self.flights.values_mut().for_each(|flight| flight.dirty = true);
    }

    pub fn tick(&mut self, context: &mut Context) {
        let mut flights = std::mem::take(&mut self.flights);
        flights.retain(|&id, flight| {
            self.follow(context, flight);
            let is_over = flight.is_over(context);
            self.hindrance.follow(context, &mut self.pool, id, flight, is_over);
            !is_over
        });
        self.flights = flights;
        for found in self.lookups.tick(context, self.window.round_trip()) {
            self.resolve(context, found);
        }
        self.window.tick(context.now);
        self.hindrance.window.tick(context.now);
        self.pool.wake(context.now);
        if context.peers.is_outage(context.now) && self.pool.ready() > 0 {
            // These will all be back at once, and more with them than could be voted on before their batches expire.
            self.window.waited(Wait::FOR_EVER);
            self.pool.let_go_ready(context, &Code::Unavailable.into());
        }
        while self.next_batch(context).is_some_and(|due| due <= context.now) {
            self.issue(context);
        }
    }

    fn issue(&mut self, context: &mut Context) {
        let repeats = if self.window.is_late() { 0 } else { 64 + self.arrived / 10 };
        let transfers = self.pool.next_runs(context.now, repeats, self.window.round_trip() / 3);
        if transfers.is_empty() {
            return;
        }
        for flight in self.flights.values_mut().filter(|flight| flight.uncertified_since.is_some()) {
            flight.certify(context);
        }
        self.pace.sent(context.now, transfers.len());
        self.arrived = 0;
        let batch = SignedBatch::new(context.wall, transfers).expect("the pool gives whole, verified runs");
        let (id, flight) = Flight::launch(context, batch);
        for run in flight.tally.runs() {
            self.pool.launched(context.now, id, flight.batch.batch.transfers()[run.end - 1].slot());
        }
        self.flights.insert(id, flight);
    }

    /// Acts on whatever has become of one flight.
    fn follow(&mut self, context: &mut Context, flight: &mut Flight) {
        self.window.waited(flight.waiting(context));
        let was_covered = flight.is_mostly_covered();
        if let Some(count) = flight.count(context, &self.window) {
            if flight.is_mostly_covered() && !was_covered {
                self.window.certified(context.now - flight.issued);
            }
            self.harvest(context, flight, count);
        }
        if flight.should_certify(context, self.window.round_trip()) {
            flight.certify(context);
        }
        flight.chase(context);
    }

    fn harvest(&mut self, context: &mut Context, flight: &mut Flight, count: Count) {
        let batch = flight.batch.batch.clone();
        let prover = LazyCell::new(|| Prover::new(&batch));
        let sight =
            |leaf| Receipt { inclusion: prover.inclusion(leaf), certificate: flight.tally.support(leaf) };
        let mut owed: BTreeMap<Ticket, Vec<Inclusion>> = BTreeMap::new();
        for &leaf in &count.gained {
            let transfer = &batch.transfers()[leaf];
            if self.evidence.suspects(transfer) {
                self.evidence.compare(context, &sight(leaf));
            }
            if let Some(pooled) = self.pool.take(context, transfer.slot(), |it| it.transfer == *transfer) {
                pooled.tickets().for_each(|it| owed.entry(it).or_default().push(prover.inclusion(leaf)));
                self.window.confirmed(1);
                context.meter.confirmed(context.now - pooled.since);
                if context.clients.any_stalled() {
                    self.pool.credit(transfer.recipient);
                }
            }
        }
        for short in count.short {
            let stalled = self.pool.fell_short(context, &short);
            let Some(verdict) = short.verdict else { continue };
            if verdict.failure.proof.is_some() || !verdict.settled.is_empty() {
                self.evidence.keep(context, sight(short.leaf));
            }
            let explained = verdict.agreed && verdict.failure.code != Code::Conflict;
            if stalled.is_some() && !verdict.settled.is_empty() && !explained {
                self.look_up(context, short.slot.sender, &verdict.settled);
            }
            if stalled >= Some(RELAY_AFTER) {
                relay::offer(context, verdict.behind);
            }
        }
        if !owed.is_empty() {
            flight.uncertified_since.get_or_insert(context.now);
            if flight.should_certify(context, self.window.round_trip()) {
                // Ahead of the receipts, so that whoever spends on seeing one finds the money there.
                flight.certify(context);
            }
            let certificate = flight.tally.certificate(count.gained.into_iter());
            for (ticket, inclusions) in owed {
                let bundle = Bundle { inclusions, certificate: certificate.clone() };
                context.effects.push_back(Effect::Confirmed { ticket, bundle });
            }
        }
    }

    /// Asks for the receipts of a sender whose first slot is settled, on the word of `sayers`.
    fn look_up(&mut self, context: &Context, sender: Address, sayers: &[ValidatorId]) {
        let insists = sayers.len() > context.network.faults();
        for slot in self.pool.maybe_settled(sender) {
            // With no room to ask now, the next verdict asks again.
            let _ = self.lookups.ask(slot, Asker::Pool { insists }, sayers);
        }
    }

    /// A lookup has ended. A receipt, or the lack of one for a settled slot, ends the pooled transfer too.
    fn resolve(&mut self, context: &mut Context, found: Found) {
        if let Ok(receipt) = &found.result {
            self.evidence.compare(context, receipt);
        }
        if matches!(found.result, Ok(_) | Err(Code::ReceiptExpired))
            && let Some(pooled) = self.pool.take(context, found.slot, |_| true)
        {
            pooled.tickets().for_each(|ticket| found.tell(context, ticket, &pooled.signed, None));
        }
        found.tell_askers(context);
    }
}
