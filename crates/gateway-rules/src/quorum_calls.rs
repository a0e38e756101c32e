//! Quorum calls: requests that go to many validators, and end once enough have replied. They are
//! deliveries of receipts, searches for the earliest one, requests for account information, pages of undecided transfers,
//! and questions about credits.
//!
//! A call keeps one matching reply from each validator, and asks the silent ones again. A request
//! or a reply can be hundreds of kilobytes long, so both are charged to the client who asked.
//!
//! A list of undecided transfers is as slow as a read, and in a backlog that is longer than a
//! caller can be kept waiting. One that began again at each retry would never end. So it goes on
//! after its caller has timed out, and answers whoever asks again with the same nonce.

mod call;

use super::{
    Client, Ticket,
    context::Context,
    deliveries::Deliveries,
    ids::RequestId,
    long_turns::LongTurns,
    seen::Seen,
    tuning::{quorum_calls as tuning, reads::MAX_OPEN},
};
use call::{QuorumCall, is_look, is_small, size, subject};
use lantern_core::{Backoff, FIRST_RETRY, READ_LIFETIME, SILENT_AFTER};
use lantern_protocol::{
    CreditsQuery, Lineup, Receipt, Slot, ValidatorId,
    api::{Code, UndecidedQuery},
    wire::{Reply, Request, RequestError},
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

#[derive(Default)]
pub struct QuorumCalls {
    open: BTreeMap<RequestId, QuorumCall>,
    deliveries: Deliveries,
    long_turns: LongTurns,
    bytes: usize,
}

impl QuorumCalls {
    pub fn is_busy(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn deliver(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        receipt: Receipt,
    ) {
        let id = self.start(
            context,
            client,
            ticket,
            Vec::new(),
            Request::Deliver(receipt.into()),
        );
        if let Some(call) = self.open.get_mut(&id) {
            call.queue(id, &mut self.deliveries);
        }
    }

    /// Asks for account information, or for an account's lanes.
    pub fn look(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        request: Request,
    ) {
        let mut nearest = context.peers.prompt(context.now);
        if nearest.len() < tuning::ACCOUNT_INFO_REPLIES_NEEDED {
            nearest = context.peers.up().collect();
        }
        nearest.truncate(tuning::ACCOUNT_INFO_FANOUT);
        self.start(context, client, ticket, nearest, request);
    }

    pub fn undecided(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        query: UndecidedQuery,
    ) {
        let lineup = context.lineups.current().clone();
        let request = match query.blocked {
            true => Request::UndecidedOrBlocked(query.query, query.after, lineup),
            false => Request::Undecided(query.query, query.after, lineup),
        };
        let mut unattended = self
            .open
            .iter_mut()
            .filter(|(_, call)| call.caller.is_none());
        let Some((&id, call)) = unattended.find(|(_, call)| call.request == request) else {
            self.start(
                context,
                client,
                ticket,
                context.peers.up().collect(),
                request,
            );
            return;
        };

        call.caller = Some((ticket, context.now));
        if call.answer_if_ready(context) {
            self.close(id);
        }
    }

    /// Anyone can have a transfer certified again under a later date, but an honest validator shows the receipt that it
    /// settled by. So if a quorum had settled it by some time, the earliest of any quorum's receipts is from before then.
    /// Once no quorum keeps one, the earliest that is left is the best evidence that there will ever be.
    pub fn earliest_receipt(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        slot: Slot,
    ) {
        let to = context.peers.up().collect();
        // No denial counts here, so any lineup will do.
        let request = Request::Receipt(slot, Lineup::ZERO);
        self.start(context, client, ticket, to, request);
    }

    /// Fails at once if too few validators are new enough to answer.
    pub fn credits(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        query: CreditsQuery,
    ) -> Result<(), Code> {
        let request = Request::Credits(query);
        let to: Vec<_> = context.peers.up().collect();
        if to.len() <= context.network.faults() {
            return Err(Code::Unavailable);
        }
        self.start(context, client, ticket, to, request);
        Ok(())
    }

    fn start(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        to: Vec<ValidatorId>,
        request: Request,
    ) -> RequestId {
        let must_wait =
            subject(&request).is_some_and(|subject| self.long_turns.must_wait(client, subject));
        let to = if must_wait { Vec::new() } else { to };
        let first_sent = (!to.is_empty()).then_some(context.now);
        let id = context.ask(to, request.clone());
        if must_wait {
            self.long_turns.push(id);
        }
        let call = QuorumCall {
            client,
            caller: Some((ticket, context.now)),
            bytes: tuning::OVERHEAD_BYTES + size(&request),
            is_narrow: is_look(&request) && !is_small(context),
            request,
            started: context.now,
            asked_at: context.now,
            is_queued: must_wait,
            first_sent,
            busy: BTreeSet::new(),
            is_long: false,
            is_refused: false,
            turn: None,
            has_yielded: false,
            repeats: 0,
            replies: BTreeMap::new(),
            seen: Seen::default(),
            lengths: BTreeMap::new(),
            abridged: BTreeSet::new(),
        };
        self.bytes += call.bytes;
        self.open.insert(id, call);
        self.make_room(context);
        id
    }

    pub fn hear(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        id: RequestId,
        mut reply: Reply,
    ) {
        if reply == Reply::Rejected(RequestError::Busy) {
            return self.hear_busy(context, from, id);
        }

        let Some(call) = self
            .open
            .get_mut(&id)
            .filter(|call| call.fits(from, &reply))
        else {
            return;
        };
        if !call.abridged.contains(&from) {
            call.lengths.insert(from, size(&reply));
        }
        call.seen.abridge(&mut reply);
        let added = size(&reply);
        let replaced = call
            .replies
            .insert(from, reply)
            .map_or(0, |replaced| size(&replaced));
        call.bytes = call.bytes + added - replaced;
        self.bytes = self.bytes + added - replaced;

        if call.replies.len() >= tuning::ACCOUNT_INFO_REPLIES_NEEDED {
            call.widen(context, id);
        }
        self.finish_if_ready(context, id);
        self.make_room(context);
    }

    fn hear_busy(&mut self, context: &Context, from: ValidatorId, id: RequestId) {
        let Some(call) = self.open.get_mut(&id) else {
            return;
        };
        if matches!(call.request, Request::Deliver(_)) {
            call.busy.insert(from);
            call.is_refused |= call.busy.len() > context.network.faults();
        }
        if subject(&call.request).is_none() {
            return;
        }
        call.busy.insert(from);
        if let Some((_, busy)) = &mut call.turn {
            busy.insert(from);
        }
        if call.busy.len() > context.network.faults() {
            call.is_long = true;
            if !std::mem::replace(&mut call.is_queued, true) {
                self.long_turns.push(id);
            }
        }
    }

    /// Puts the long question whose turn it is to those who have yet to answer it.
    fn take_long_turn(&mut self, context: &mut Context) {
        // Its wait for the last holders ends with no reply to mark that.
        if let Some(id) = self.long_turns.current().filter(|&id| self.awaits(id)) {
            self.finish_if_ready(context, id);
            self.yield_turn(context, id);
        }
        let yielded = self.open.iter().filter(|(_, call)| call.has_yielded);
        let yielded: Vec<_> = yielded.map(|(&id, _)| id).collect();
        for &id in &yielded {
            self.ask_the_busy(context, id);
        }

        let long = self.open.values().filter(|call| call.is_long);
        self.long_turns
            .set_long(long.filter_map(QuorumCall::question));

        let open = |id| {
            let call = self.open.get(&id)?;
            let mut yielded = yielded.iter().filter_map(|id| self.open.get(id));
            call.question()
                .filter(|_| !yielded.any(|it| it.serves(call)))
        };
        let newest = |id| {
            let request = &self.open[&id].request;
            let is_shared = is_look(request);
            let mut later = self.open.range(id..).rev();
            let same =
                later.find(|(_, call)| is_shared && call.is_queued && call.request == *request);
            same.map_or(id, |(&id, _)| id)
        };
        let Some((id, has_begun)) = self.long_turns.turn(context.now, open, newest) else {
            return;
        };
        let call = self
            .open
            .get_mut(&id)
            .expect("only an open call has a turn");
        if has_begun {
            call.turn = Some((context.now, BTreeSet::new()));
            call.ask_the_silent(context, id);
        } else {
            self.ask_the_busy(context, id);
        }
    }

    /// Ends the turn of a call that a quorum has answered. The rest may be liars, who would make every turn last.
    fn yield_turn(&mut self, context: &Context, id: RequestId) {
        if let Some(call) = self.open.get_mut(&id)
            && call.replies.len() >= context.network.quorum()
            && let Some(question) = call.question()
        {
            call.has_yielded = true;
            self.long_turns.answered(id, question, call.median_reply());
        }
    }

    fn ask_the_busy(&mut self, context: &mut Context, id: RequestId) {
        if let Some(call) = self.open.get_mut(&id)
            && context.now >= call.asked_at + tuning::ASK_THE_BUSY_AFTER
        {
            call.repeats += 1;
            call.asked_at = context.now;
            let busy = std::mem::take(&mut call.busy).into_iter().collect();
            call.ask(context, id, busy);
            self.finish_if_ready(context, id);
        }
    }

    /// Answers and closes a call, if it has replies enough. Long account information also serves all who were
    /// waiting for their turn to ask the same, by the time that it was first asked for.
    fn finish_if_ready(&mut self, context: &mut Context, id: RequestId) {
        if !self.open[&id].answer_if_ready(context) {
            return;
        }
        let call = self.close(id);
        if let Some(question) = call
            .question()
            .filter(|_| call.is_queued && !call.has_yielded)
        {
            self.long_turns.answered(id, question, call.median_reply());
        }
        if !call.is_queued || !is_look(&call.request) {
            return;
        }

        let response = call.conclude(context).expect("it has just been answered");
        for (_, other) in self.open.extract_if(.., |_, other| call.serves(other)) {
            self.bytes -= other.bytes;
            if let Some((ticket, _)) = other.caller {
                context.answer(ticket, Ok(response.clone()));
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        let mut unattended = self
            .open
            .values()
            .filter(|call| call.caller.is_none())
            .count();
        self.open.retain(|&id, call| {
            // A validator goes on with a list that nobody asks for, for over twice the longest of these waits.
            let (first, longest) = (FIRST_RETRY, SILENT_AFTER);
            let wait = Backoff { first, longest }.after(call.repeats.saturating_sub(1));
            if !call.is_queued && now >= call.asked_at + wait && !call.widen(context, id) {
                call.repeats += 1;
                if call.answer_if_ready(context) {
                    return false;
                }
                match call.request {
                    Request::Deliver(_) => call.queue(id, &mut self.deliveries),
                    _ => call.ask_the_silent(context, id),
                }
            }

            if let Some((ticket, _)) = call
                .caller
                .take_if(|(_, since)| now >= *since + tuning::CALLER_TIMEOUT)
            {
                context.answer(ticket, Err(Code::Unavailable.into()));
                if !matches!(
                    call.request,
                    Request::Undecided(..) | Request::UndecidedOrBlocked(..)
                ) || unattended == MAX_OPEN
                {
                    return false;
                }
                unattended += 1;
            }
            call.caller.is_some() || now < call.started + READ_LIFETIME
        });
        self.bytes = self.open.values().map(|call| call.bytes).sum();

        self.take_long_turn(context);
        self.deliveries.retain(|id| self.open.contains_key(&id));
        let held = self.held_deliveries();
        let is_held = |id| held.contains(&id);
        while let Some(id) = (self.deliveries).pop(context.now, context.network.size(), is_held) {
            let call = self
                .open
                .get_mut(&id)
                .expect("only open calls were retained");
            call.is_queued = false;
            call.ask_the_silent(context, id);
        }
    }

    /// If several clients have deliveries that were refused: all their calls, but the oldest such of each.
    fn held_deliveries(&self) -> BTreeSet<RequestId> {
        let refused = self.open.iter().rev().filter(|(_, call)| call.is_refused);
        let mut oldest = BTreeMap::new();
        oldest.extend(refused.map(|(id, call)| (call.client, id)));
        if oldest.len() < 2 {
            return BTreeSet::new();
        }
        let is_held =
            |(id, call): &(&_, &QuorumCall)| oldest.get(&call.client).is_some_and(|it| it != id);
        (self.open.iter().filter(is_held).map(|(id, _)| *id)).collect()
    }

    /// The committee has changed, so every caller must ask again.
    pub fn abandon(&mut self, context: &mut Context) {
        for (ticket, _) in std::mem::take(self)
            .open
            .values()
            .filter_map(|it| it.caller)
        {
            context.answer(ticket, Err(Code::Unavailable.into()));
        }
    }

    fn close(&mut self, id: RequestId) -> QuorumCall {
        let call = self.open.remove(&id).expect("only an open call is closed");
        self.bytes -= call.bytes;
        call
    }

    /// Once too much is held, ends the quorum calls of the clients that hold most, the oldest first. It frees an eighth
    /// at a time, so that a flood does not cause a sort for each call.
    fn make_room(&mut self, context: &mut Context) {
        if self.bytes <= tuning::MAX_BYTES {
            return;
        }

        // Each quorum call is ranked by what its client would hold if it had only this one and its newer ones.
        let mut held: BTreeMap<Client, usize> = BTreeMap::new();
        let mut ranked = Vec::new();
        for (&id, call) in self.open.iter().rev() {
            let held = held.entry(call.client).or_default();
            *held += call.bytes;
            ranked.push((*held, Reverse(id)));
        }
        ranked.sort_unstable();

        while self.bytes > tuning::MAX_BYTES - tuning::MAX_BYTES / 8
            && let Some((_, Reverse(id))) = ranked.pop()
        {
            let call = self.close(id);
            // "Overloaded" would say that the receipt has gone nowhere.
            let has_effect =
                call.first_sent.is_some() && matches!(call.request, Request::Deliver(_));
            let code = if has_effect {
                Code::Unavailable
            } else {
                Code::Overloaded
            };
            if let Some((ticket, _)) = call.caller {
                context.answer(ticket, Err(code.into()));
            }
        }
    }
}
