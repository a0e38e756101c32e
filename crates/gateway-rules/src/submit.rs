//! From a transfer to its receipt.
//!
//! A transfer waits in the `pool`. The `queue` says whose turn it is, and the `flow` how many may be out for
//! votes, and when a batch leaves. Its `round` gathers the votes. Receipts leave the moment that a
//! quorum covers them, just behind their certificate. Links keep their order, so a validator has settled a run
//! by the time that the sender's next arrives.

use super::{
    Effect, Failure, Quorum, Ticket,
    certificates::Certificates,
    clients::Checking,
    context::Context,
    evidence::Evidence,
    flow::Flow,
    ids::{RequestId, SiblingId},
    lookups::{Asker, EndedLookup, Lookups},
    pool::{BatchLimits, Pool, Pooled, Runs, Submitter, Unpooled},
    reads::{Reader, Reads, Wanted},
    recent::Recent,
    relay,
    round::{FailedRun, Round},
    sibling_message::SiblingMessage,
    siblings::Siblings,
    tuning::{
        TICK, cost, peers::OUTAGE_AFTER, pool::MAX_LOOKUPS, round::are_few, submit as tuning,
    },
};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    Bundle, Equivocation, Inclusion, InclusionBuilder, Nonce, Query, Receipt, SignedBatch,
    SignedTransfer, Slot, Transfer, ValidatorId,
    api::{Code, QueueCause},
    wire::Reply,
};
use lantern_safety::{Duration, Instant};
use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};

pub struct Submit {
    pool: Pool,
    rounds: BTreeMap<RequestId, Round>,
    recent: Recent,
    certificates: Certificates,
    pub lookups: Lookups,
    evidence: Evidence,
    flow: Flow,
}

impl Submit {
    pub fn new(context: &Context) -> Self {
        Self {
            pool: Pool::new(context),
            rounds: BTreeMap::new(),
            recent: Recent::new(context.hasher()),
            certificates: Certificates::default(),
            lookups: Lookups::new(),
            evidence: Evidence::new(context),
            flow: Flow::new(context),
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.pool.is_empty()
            || !self.rounds.is_empty()
            || self.recent.is_busy()
            || self.lookups.is_busy()
    }

    pub fn flow(&self) -> &Flow {
        &self.flow
    }

    /// Takes out of `transfers` those that need no signature check: the ones that are in the pool already or have just
    /// left it, the ones that a sibling has checked, and the ones that there is no room for. Returns the slots of the latter.
    pub fn admit(
        &mut self,
        context: &mut Context,
        by: Submitter,
        checking: Checking,
        transfers: &mut Vec<SignedTransfer>,
    ) -> Vec<Slot> {
        transfers.retain(|signed| !self.recent.answer(by.ticket, &signed.transfer));
        transfers.retain(|signed| !matches!(self.pool.join(context, by, signed), Some(Ok(()))));

        let room = self.pool.room(context, by.owner, checking, transfers);
        let crowded_out = transfers.drain(room.min(transfers.len())..);
        let mut refused = Vec::from_iter(crowded_out.map(|signed| signed.transfer.slot()));

        let (now, client) = (context.now, by.owner.client);
        let waiting = [
            self.pool.queue().served_up_to(client),
            checking.oldest.map(Instant),
        ];
        let oldest = waiting.into_iter().flatten().fold(now, Instant::min);
        let slots = transfers.iter().map(|signed| signed.transfer.slot());
        context.siblings.prefetch(slots.clone());
        context.overload.prefetch(client, slots);
        let mut copies = Vec::new();
        transfers.retain(|signed| {
            let (slot, is_a_copy) = (signed.transfer.slot(), context.siblings.has_checked(signed));
            if !(context.overload).lets_in(now, (client, slot), is_a_copy, oldest) {
                refused.push(slot);
                return false;
            }
            copies.extend(is_a_copy.then_some(*signed));
            !is_a_copy
        });
        if !copies.is_empty() {
            self.submit(context, by, &copies);
        }
        refused
    }

    pub fn crowded_out(&self, slot: Slot) -> Failure {
        self.pool.crowded_out(slot)
    }

    /// Takes transfers whose signatures have been checked.
    pub fn submit(&mut self, context: &mut Context, by: Submitter, transfers: &[SignedTransfer]) {
        let room = self
            .pool
            .room(context, by.owner, Checking::default(), transfers);
        for (index, signed) in transfers.iter().enumerate() {
            if self.recent.answer(by.ticket, &signed.transfer) {
                continue;
            }

            let (client, slot) = (by.owner.client, signed.transfer.slot());
            let is_out = context.overload.is_out(client, slot);
            if is_out {
                (context.overload).turn_away(context.now, client, slot, by.since);
            }
            let pooled = if index < room && !is_out {
                let turn = context.overload.turn(client, slot);
                let since = turn.map_or(by.since, |turn| turn.min(by.since));
                (self.pool).insert(context, Submitter { since, ..by }, *signed)
            } else {
                self.pool
                    .join(context, by, signed)
                    .unwrap_or(Err(Unpooled::Crowded))
            };
            if let Err(why) = pooled {
                self.refuse(context, by, *signed, why);
            }
        }
    }

    pub fn withdraw(&mut self, context: &mut Context, ticket: Ticket, slots: &[Slot]) {
        slots
            .iter()
            .for_each(|slot| self.pool.withdraw(context, ticket, *slot));
    }

    pub fn close(&mut self, ticket: Ticket) {
        self.pool.close(ticket);
    }

    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: RequestId, reply: Reply) {
        match self.rounds.get_mut(&id) {
            Some(round) => round.hear(context, from, reply),
            None if self.pool.awaits(id) => self.pool.hear(context, from, id, reply),
            None => self.lookups.hear(from, id, reply),
        }
    }

    /// Takes a message from a sibling. What that passes to us is treated as a client's, under the sibling's ticket.
    pub fn hear_sibling(
        &mut self,
        context: &mut Context,
        from: SiblingId,
        message: SiblingMessage,
    ) {
        let ticket = Siblings::ticket(from);
        match message {
            SiblingMessage::Status(status) => {
                context.siblings.set_status(context.now, from, status)
            }
            SiblingMessage::Reconnected => {
                self.pool.doubt_siblings(context.now);
                self.pool.pass_again(from)
            }
            SiblingMessage::Pass(all) => {
                for passed in all {
                    let since = context.now - Duration(passed.age);
                    self.submit(
                        context,
                        Submitter {
                            owner: passed.owner,
                            ticket,
                            since,
                            arrived: context.now - Duration(passed.waited),
                        },
                        &[passed.signed],
                    );
                }
            }
            SiblingMessage::Holds(held) => context.siblings.hear_holdings(context.now, from, &held),
            SiblingMessage::Lacks(validators) => context.siblings.set_lacks(from, validators),
            SiblingMessage::Withdraw(slots) => self.withdraw(context, ticket, &slots),
            SiblingMessage::Confirmed(Bundle {
                inclusions,
                certificate,
            }) => {
                let confirmed = inclusions
                    .iter()
                    .map(|inclusion| (&inclusion.transfer, || inclusion.clone()));
                let certificate = Arc::new(certificate);
                for (ticket, inclusions) in self.take_confirmed(context, confirmed, |_| {}) {
                    context.confirm(ticket, inclusions, certificate.clone());
                }
            }
            SiblingMessage::Unconfirmed(slots, failure) => {
                let failure = SiblingMessage::failure_of(&slots, failure);
                self.pool.dropped_at_home(context, from, slots, &failure)
            }
        }
        context.siblings.hear(context.now, from);
    }

    /// The link to a validator has opened or broken.
    pub fn set_link(&mut self, context: &mut Context, validator: ValidatorId, is_up: bool) {
        let was_up = context.peers.is_up(validator);
        context.peers.set_link(context.now, validator, is_up);
        if !was_up && context.peers.is_up(validator) {
            self.certificates.send_again(context, validator);
        }
    }

    /// The link to a sibling has opened or broken. Either way, messages to it may have been lost.
    pub fn set_sibling_link(&mut self, context: &mut Context, sibling: SiblingId, is_up: bool) {
        context.siblings.set_link(context.now, sibling, is_up);
        if is_up {
            context.effects.push_back(Effect::Tell {
                to: sibling,
                message: SiblingMessage::Reconnected,
            });
            self.pool.pass_again(sibling);
            self.pool.announce_all(context, Some(sibling));
        }
    }

    /// When the next batch may leave, if anything may go in it.
    pub fn next_batch(&self, context: &Context) -> Option<Instant> {
        let (queue, window) = (self.pool.queue(), self.flow.window());
        queue.next(window)?;
        if !context.peers.has_quorum() || self.rounds.len() >= tuning::MAX_ROUNDS {
            return None;
        }
        if queue.len().min(queue.free(window)) >= self.flow.full_batch(context) {
            return Some(Instant::ZERO);
        }
        Some(self.flow.next_batch(context))
    }

    pub fn tick(&mut self, context: &mut Context, reads: &mut Reads) {
        self.follow_rounds(context);
        for (client, read) in self.pool.to_read.drain(..) {
            let nonce =
                Nonce::knowing_lanes(*context.draw().0.first_chunk().expect("it is longer"));
            let account = read.account;
            let wanted = Wanted::One(Query { nonce, account });
            reads.ask(context, client, wanted, Reader::Pool(read));
        }
        for read in reads.ended.drain(..) {
            self.pool.end_read(context, read);
        }
        self.recent.tick(context);
        for found in self.lookups.tick(context, self.flow.round_trip(), |slot| {
            self.pool.holds_any_through(slot)
        }) {
            self.resolve(context, found);
        }

        let has_backlog = self.flow.has_backlog(context);
        let was_announcing = context.siblings.is_announcing();
        if context
            .siblings
            .update(context.now, has_backlog, &context.peers)
        {
            self.pool.reroute();
        }
        if !was_announcing {
            self.pool.announce_all(context, None);
        }
        self.pool.reclaim(context, has_backlog);
        let may_repeat = self.flow.may_repeat(context);
        self.pool.tick(context, may_repeat);

        while self
            .next_batch(context)
            .is_some_and(|due| due <= context.now)
        {
            self.issue(context);
        }
        self.flow.watch(context, self.pool.queue());
        context
            .siblings
            .flush(context.now, &context.peers, &mut context.effects);
    }

    /// The committee has changed. Every run that waits for votes is batched again at once, and that is no fault of its sender's.
    pub fn begin_again(&mut self, context: &mut Context) {
        for round in self.rounds.values_mut() {
            for run in round.give_up(context, true, |_| false) {
                self.pool.take_back(context, round.id, &run.slot.lane());
            }
        }
        self.lookups.begin_again(context);
    }

    /// Answers a transfer that could not be pooled. If it may be the one that was certified for its slot,
    /// its receipt is looked for first.
    fn refuse(
        &mut self,
        context: &mut Context,
        by: Submitter,
        signed: SignedTransfer,
        why: Unpooled,
    ) {
        let slot = signed.transfer.slot();
        let otherwise = match why {
            Unpooled::Crowded => {
                return context.unconfirm(by.ticket, slot, &self.crowded_out(slot));
            }
            Unpooled::NotNow => Code::Pending.into(),
            Unpooled::Conflicting(first) => {
                let proof = Equivocation {
                    first: *first,
                    second: signed,
                };
                Failure {
                    proof: Some(Box::new(proof)),
                    ..Code::Conflict.into()
                }
            }
        };

        let asker = Asker::Unpooled(by.ticket, Box::new(signed), otherwise);
        let charged = context
            .clients
            .charge(context.now, by.owner.client, cost::RECEIPT);
        match charged {
            Ok(()) => self.lookups.call(context, by.owner.client, asker, slot),
            Err(_) => asker.turn_away(context, slot, Code::Overloaded),
        }
    }

    /// Takes the next runs from the queue, and starts a round for them.
    fn issue(&mut self, context: &mut Context) {
        let limits = BatchLimits {
            window: self.flow.window(),
            transfers: self.flow.full_batch(context),
            may_repeat: self.flow.may_repeat(context),
            lookups: MAX_LOOKUPS.saturating_sub(self.lookups.slots()),
            repeat_for: (self.flow.round_trip() + self.flow.interval(context)) * 2,
        };
        let id = context.next_id();
        let Runs {
            transfers,
            repeats,
            to_look_up,
            to_clear,
            is_stalled,
        } = self.pool.next_batch(context, id, limits);
        for (client, slot) in to_look_up {
            self.lookups.ask(client, slot, false, &[]);
        }
        for (client, slot, is_suspect) in to_clear {
            match is_suspect {
                true => self.lookups.ask(client, slot, true, &[]),
                false => self.lookups.check(client, slot),
            }
        }
        if is_stalled {
            // Validators may need a relay to join, or to finish, and no batch of ours would show that.
            relay::offer(context, context.peers.up().collect());
        }
        if transfers.is_empty() {
            return;
        }

        let interval = self.flow.interval(context);
        self.flow.sent(context.now, transfers.len(), repeats);
        let batch =
            SignedBatch::under(context.lineups.current().clone(), context.wall.0, transfers)
                .expect("the pool gives whole, verified runs");
        self.rounds
            .insert(id, Round::start(context, id, batch, interval));
    }

    /// Counts each round's votes, gives out its receipts, and returns to the pool the runs that have failed.
    fn follow_rounds(&mut self, context: &mut Context) {
        let mut rounds = std::mem::take(&mut self.rounds);
        for round in rounds.values_mut() {
            for sender in round.early.drain(..) {
                self.pool.mark_early(round.id, &sender);
            }

            let was_waiting = round.is_waiting();
            if let Some(gained) = round.count(context) {
                self.give_receipts(context, round, &gained);
                let hopeless =
                    round.give_up(context, false, |it| self.pool.needs_reason(context, it));
                self.send_back(context, round, hopeless);
                round.places().for_each(|(slot, places)| {
                    self.pool
                        .mark_straggler(context, round.id, &slot.lane(), places)
                });
            }
            if was_waiting && !round.is_waiting() {
                self.measure(context, round);
            }
        }

        // Stragglers are retried early only while they are few. `round` says why.
        let straggling = || rounds.values().filter(|round| round.stragglers() > 0);
        let stragglers: usize = straggling().map(Round::stragglers).sum();
        let runs: usize = straggling().map(|round| round.tally.runs().len()).sum();
        let are_few = are_few(stragglers, runs);

        let is_crowded = rounds.len() > tuning::MAX_ROUNDS / 2;
        rounds.retain(|_, round| {
            if round.is_overdue(context, are_few) {
                let overdue =
                    round.give_up(context, true, |it| self.pool.needs_reason(context, it));
                self.send_back(context, round, overdue);
                self.measure(context, round);
            }
            let explained = round.take_explained(context);
            self.send_back(context, round, explained);
            round.resend(context, self.flow.round_trip());
            round.owes_reasons() || (!round.is_over(context) && (round.is_waiting() || !is_crowded))
        });
        let prompt = (rounds.values()).filter(|round| round.is_prompt(context));
        let prompt = prompt.map(|round| (round.issued, round.batch.signatures.len()));
        self.flow.set_prompt(context.now, prompt);
        let unanswered = rounds.values().find(|round| round.quorum_at.is_none());
        (self.flow).set_unanswered(context.now, unanswered.map(|round| round.issued));
        self.rounds = rounds;
    }

    /// Confirms the leaves of `round` that have just `gained` a quorum.
    fn give_receipts(&mut self, context: &mut Context, round: &mut Round, gained: &[usize]) {
        if gained.is_empty() {
            return;
        }

        let certificate = round.tally.certificate(gained.iter().copied());
        round.time_network(context, &certificate);
        let votes = (certificate.votes.iter()).map(|it| (it.voter, round.vote_times[&it.voter]));
        context
            .peers
            .certified(context.now, gained.len() as u64, votes);

        let batch = &round.batch.batch;
        let builder = LazyCell::new(|| InclusionBuilder::new(batch));

        // If votes were seen for another transfer in one of these slots, someone may have voted for both.
        for &leaf in gained {
            if self.evidence.suspects(&batch.transfers()[leaf]) {
                let votes = Receipt {
                    inclusion: builder.inclusion(leaf),
                    certificate: round.tally.support(leaf),
                };
                self.evidence.compare(context, &votes);
            }
        }

        self.pool
            .prefetch(gained.iter().map(|&leaf| batch.transfers()[leaf].lane()));
        let builder = &builder;
        let confirmed = gained
            .iter()
            .map(|&leaf| (&batch.transfers()[leaf], move || builder.inclusion(leaf)));
        let mut queued = Vec::with_capacity(gained.len());
        let owed = self.take_confirmed(context, confirmed, |pooled| {
            let waited = round.issued - pooled.arrived.min(round.issued);
            let cause = Some(pooled.cause).filter(|_| waited > round.interval + TICK * 2);
            queued.push((cause.unwrap_or(QueueCause::NextBatch), waited.0));
        });
        if queued.is_empty() {
            // Another round has confirmed them all, and sent its certificate.
            return;
        }

        round.receipts += queued.len();
        context.overload.served(context.now, queued.len());
        (self.flow).voted(context, queued.len(), round.took(), round.network_delay);
        context.quorums.push(Quorum {
            batch: round.id,
            voters: certificate.votes.iter().map(|vote| vote.voter).collect(),
            queued,
        });

        // Ahead of the receipts, so that whoever spends on seeing one finds the money there.
        let sent = round.certify(context);
        self.certificates.keep(context, sent);
        let shared = Arc::new(certificate.clone());
        for (ticket, inclusions) in owed {
            context.confirm(ticket, inclusions, shared.clone());
        }

        if context.siblings.is_backlog(context.now) {
            let inclusions = gained.iter().map(|&leaf| builder.inclusion(leaf)).collect();
            let bundle = Bundle {
                inclusions,
                certificate,
            };
            self.recent.keep(bundle, batch.transfers().len());
        }
    }

    /// Takes `confirmed` transfers out of the pool, and shows each to `note`. Returns what each ticket is owed.
    fn take_confirmed<'a>(
        &mut self,
        context: &mut Context,
        confirmed: impl Iterator<Item = (&'a Transfer, impl Fn() -> Inclusion)>,
        mut note: impl FnMut(&Pooled),
    ) -> BTreeMap<Ticket, Vec<Inclusion>> {
        let mut owed: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (transfer, inclusion) in confirmed {
            let pooled = self.pool.take(context, transfer.slot(), true, |pooled| {
                pooled.signed.transfer == *transfer
            });
            let Some(pooled) = pooled else { continue };
            note(&pooled);

            for ticket in pooled.tickets() {
                // Most tickets are a wallet's, which is owed one.
                let inclusions = owed.entry(ticket).or_insert_with(|| Vec::with_capacity(1));
                inclusions.push(inclusion());
            }
            if pooled
                .tickets()
                .any(|ticket| context.siblings.owner_of(ticket).is_none())
            {
                context.meter.confirmed((context.now - pooled.arrived).0);
            }
        }
        owed
    }

    /// Tells the flow of a round that no run waits for any more.
    fn measure(&mut self, context: &Context, round: &Round) {
        (self.flow).ended(context, round.receipts, round.took(), round.network_delay);
    }

    /// Returns runs that fell short to the pool, and follows up what validators said of them.
    fn send_back(&mut self, context: &mut Context, round: &Round, runs: Vec<FailedRun>) {
        let builder = LazyCell::new(|| InclusionBuilder::new(&round.batch.batch));
        for failed in runs {
            let stalled_for = self.pool.run_failed(context, round.id, &failed);
            let FailedRun {
                slot,
                leaf,
                is_refused,
                had_quorum,
                verdict,
                ..
            } = failed;

            // The slot may go to another transfer, so these votes could later prove a double vote.
            let is_outvoted = is_refused && !verdict.behind.is_empty();
            if verdict.failure.proof.is_some() || !verdict.settled.is_empty() || is_outvoted {
                let votes = Receipt {
                    inclusion: builder.inclusion(leaf),
                    certificate: round.tally.support(leaf),
                };
                self.evidence.keep(context, votes);
            }

            // If the slot has settled, this may be the transfer that won it, and then its receipt is owed.
            let is_explained = verdict.is_agreed && verdict.failure.code != Code::Conflict;
            if stalled_for.is_some() && !verdict.settled.is_empty() && !is_explained {
                let insists = verdict.settled.len() > context.network.faults();
                for (client, slot) in self.pool.maybe_settled(slot.lane()) {
                    self.lookups.ask(client, slot, insists, &verdict.settled);
                }
            } else if stalled_for.is_some() && !had_quorum {
                // Validators vote again for what they have settled, so with no quorum nobody need say that it has.
                let votes = round.tally.support(leaf).votes;
                let voters = Vec::from_iter(votes.iter().map(|vote| vote.voter));
                if !voters.is_empty() {
                    for (client, slot) in self.pool.maybe_settled(slot.lane()) {
                        self.lookups.ask(client, slot, false, &voters);
                    }
                }
            }

            let is_sound = !verdict.is_senders_fault
                && verdict.failure.proof.is_none()
                && verdict.failure.blocked.is_none();
            if is_sound && stalled_for >= Some(super::tuning::peers::WITHHOLDING_AFTER) {
                let supporters = round.tally.support(leaf).votes;
                if supporters.len() > context.network.faults() {
                    context.peers.stalled(context.now, &supporters);
                }
            }

            if stalled_for >= Some(FIRST_RETRY) {
                relay::offer(context, verdict.behind);
            }
            if is_sound && stalled_for >= Some(OUTAGE_AFTER) {
                round.offer_relay_to_silent(context);
            }
        }
    }

    /// A lookup has ended. A receipt, or the lack of one for a settled slot, ends the pooled transfer too.
    fn resolve(&mut self, context: &mut Context, found: EndedLookup) {
        if let Ok(receipt) = &found.result {
            self.evidence.compare(context, receipt);
        }

        if matches!(found.result, Ok(_) | Err(Code::ReceiptExpired)) {
            self.pool.drop_replays(context, found.slot);
            if let Some(pooled) = self.pool.take(context, found.slot, true, |_| true) {
                for ticket in pooled.tickets() {
                    let otherwise = Code::Conflict.into();
                    if found.goes_on {
                        let asker = Asker::Unpooled(ticket, Box::new(pooled.signed), otherwise);
                        self.lookups.stay(asker, found.slot);
                    } else {
                        found.tell(context, ticket, &pooled.signed, &otherwise);
                    }
                }
            }
        } else {
            self.pool.seems_unsettled(found.slot);
            if found.result == Err(Code::NotFound) {
                self.pool.clear(context, found.slot);
            }
        }
        found.tell_askers(context);
    }
}
