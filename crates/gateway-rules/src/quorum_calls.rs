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

use super::{
    Client, Response, Ticket,
    context::{Context, RequestId},
    deliveries::Deliveries,
    lanes,
    long_turns::{Kind, LongTurns, Question, Subject},
    seen::Seen,
    tuning::quorum_calls as tuning,
};
use lantern_core::READ_LIFETIME;
use lantern_protocol::{
    Address, BASE_DEPTH, CreditsQuery, Lineup, MAX_DEPTH, Receipt, Slot, ValidatorId,
    api::{AccountView, Code, Delivered, UndecidedQuery},
    wire::{AccountInfo, Delivery, Reply, Request, RequestError},
};
use lantern_safety::Instant;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

struct QuorumCall {
    client: Client,
    /// Who waits for the answer, and since when.
    caller: Option<(Ticket, Instant)>,
    request: Request,
    started: Instant,
    asked_at: Instant,
    /// Whether it is sent only in its turn: a delivery that waits for one, or a question whose answer may be long.
    is_queued: bool,
    /// When it was first sent. No reply that it has is older.
    first_sent: Option<Instant>,
    /// Who has said that it is busy, since it was last asked. And whether more than `f` ever have.
    busy: BTreeSet<ValidatorId>,
    is_long: bool,
    /// When its last turn began, and who has said since that it is busy.
    turn: Option<(Instant, BTreeSet<ValidatorId>)>,
    /// Whether a quorum has answered in that turn. It then waits for the rest without holding up other questions.
    has_yielded: bool,
    /// Whether it asks a large committee for account information, and has so far been put only to the nearest.
    is_narrow: bool,
    /// How often it has been asked again.
    repeats: u32,
    replies: BTreeMap<ValidatorId, Reply>,
    /// The locks in those replies. Only the first that shows a stretch keeps it.
    seen: Seen,
    /// How long each reply was when it came, unless it was asked to leave locks out.
    lengths: BTreeMap<ValidatorId, usize>,
    abridged: BTreeSet<ValidatorId>,
    /// What it is charged for its request and its replies.
    bytes: usize,
}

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
        let mut request = Request::UndecidedOrBlocked(query.query, query.after, lineup.clone());
        if !query.blocked || able(context, &request).count() < context.network.quorum() {
            request = Request::Undecided(query.query, query.after, lineup);
        }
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
        let to: Vec<_> = able(context, &request).collect();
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
        let call = self.open.get_mut(&id);
        let Some(call) = call.filter(|call| subject(&call.request).is_some()) else {
            return;
        };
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
            let wait = tuning::RETRY_BACKOFF.after(call.repeats.saturating_sub(1));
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
                ) || unattended == tuning::MAX_UNATTENDED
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
        while let Some(id) = self.deliveries.pop(context.now, context.network.size()) {
            let call = self
                .open
                .get_mut(&id)
                .expect("only open calls were retained");
            call.is_queued = false;
            call.ask_the_silent(context, id);
        }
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

/// Whether it asks for account information of either kind.
fn is_look(request: &Request) -> bool {
    matches!(request, Request::AccountInfo(_) | Request::Lanes(_))
}

/// The validators that can be reached, and that know this kind of request.
fn able(context: &Context, request: &Request) -> impl Iterator<Item = ValidatorId> {
    let version = request.version();
    (context.peers.up()).filter(move |&peer| context.peers.speaks(peer, version))
}

/// What a question is about.
fn subject(request: &Request) -> Option<Subject> {
    match request {
        Request::AccountInfo(account) | Request::Lanes(account) => {
            Some((Kind::Information, *account))
        }
        Request::Undecided(query, ..) | Request::UndecidedOrBlocked(query, ..) => {
            Some((Kind::Undecided, query.account))
        }
        _ => None,
    }
}

/// Whether the whole committee is asked for account information at once.
fn is_small(context: &Context) -> bool {
    context.network.size() <= tuning::ACCOUNT_INFO_FANOUT
}

fn size(message: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(message).expect("a message's length fits in memory")
}

impl QuorumCall {
    fn question(&self) -> Option<Question> {
        Some((self.client, subject(&self.request)?))
    }

    /// Whether its answer is new enough for an `other` call, which waits for a turn to ask the same.
    fn serves(&self, other: &Self) -> bool {
        other.is_queued && other.request == self.request && Some(other.started) <= self.first_sent
    }

    /// The length of its whole replies, of which it has at least one. A few liars cannot choose it.
    fn median_reply(&self) -> usize {
        let mut sizes: Vec<_> = self.lengths.values().copied().collect();
        sizes.sort_unstable();
        sizes[sizes.len() / 2]
    }

    fn queue(&mut self, id: RequestId, deliveries: &mut Deliveries) {
        self.is_queued = true;
        deliveries.push(self.client, id, size(&self.request) as u64);
    }

    fn ask_the_silent(&mut self, context: &mut Context, id: RequestId) {
        self.asked_at = context.now;
        self.first_sent.get_or_insert(context.now);
        self.busy.clear();
        self.is_narrow = false;
        let silent = context
            .peers
            .up()
            .filter(|peer| !self.replies.contains_key(peer))
            .collect();
        self.ask(context, id, silent);
    }

    /// They are asked to leave out the locks that it has seen.
    fn ask(&mut self, context: &mut Context, id: RequestId, to: Vec<ValidatorId>) {
        let shorter = self.seen.shorter(&self.request);
        if shorter.is_some() {
            self.abridged.extend(&to);
        }
        context.ask_again(id, to, shorter.unwrap_or_else(|| self.request.clone()));
    }

    /// Answers the caller, if there is one and there are replies enough. Returns whether it did.
    fn answer_if_ready(&self, context: &mut Context) -> bool {
        let Some((ticket, _)) = self.caller else {
            return false;
        };
        let is_not_kept = |reply: &&Reply| **reply == Reply::Rejected(RequestError::NotKept);
        let result = match self.conclude(context) {
            Some(response) => Ok(response),
            None if self.replies.values().filter(is_not_kept).count()
                > context.network.faults() =>
            {
                Err(Code::ReceiptExpired.into())
            }
            None => return false,
        };
        context.answer(ticket, result);
        true
    }

    /// Whether `reply` answers this request. Its signatures are good, but a Byzantine validator
    /// could send a true answer to some other question.
    fn fits(&self, from: ValidatorId, reply: &Reply) -> bool {
        match (&self.request, reply) {
            // Others have left out what its first reply showed, so it may not take that back.
            (request, _) if is_look(request) && self.replies.contains_key(&from) => false,
            (Request::Deliver(_), Reply::Delivered(_)) => true,
            (Request::Receipt(slot, _), Reply::Receipt(receipt)) => {
                receipt.transfer().slot() == *slot
            }
            (Request::Receipt(..), Reply::Rejected(RequestError::NotKept)) => true,
            (Request::AccountInfo(address), Reply::AccountInfo(info)) => {
                info.account
                    .is_none_or(|account| account.address == *address)
                    && info
                        .locks
                        .iter()
                        .all(|lock| lock.transfer.sender == *address)
                    && info
                        .proof
                        .is_none_or(|proof| proof.slot().sender == *address)
            }
            (Request::Lanes(address), Reply::Lanes(info)) => lanes::is_about(info, address),
            (Request::Credits(query), Reply::Credits(page)) => {
                page.signer == from && page.statement.answers(query)
            }
            (
                Request::Undecided(query, after, lineup)
                | Request::UndecidedOrBlocked(query, after, lineup),
                Reply::Undecided(page),
            ) => {
                page.signer == from
                    && page.statement.blocked.is_some()
                        == matches!(self.request, Request::UndecidedOrBlocked(..))
                    && page.statement.query == *query
                    && page.statement.after == *after
                    && page.statement.lineup == lineup.id()
            }
            _ => false,
        }
    }

    /// Asks the rest of a large committee for account information, if only the nearest have been. Returns whether it did.
    fn widen(&mut self, context: &mut Context, id: RequestId) -> bool {
        let is_due = self.is_narrow && !self.is_queued;
        if is_due {
            self.ask_the_silent(context, id);
        }
        is_due
    }

    /// Whether a prompt validator has yet to give its account information, and still has time. It alone may hold a lock, and
    /// a restored wallet that is not shown that signs a rival. No other's answer can stand in for it, however long.
    ///
    /// One that is silent has until the first retry. In a turn, one that is busy has the whole turn, in which an honest
    /// validator's allowance recovers.
    fn awaits_a_holder(&self, context: &Context) -> bool {
        let has_time = |peer| match &self.turn {
            None => self.is_queued || self.repeats == 0,
            Some((began, busy)) if busy.contains(peer) => context.now < *began + tuning::LONG_TURN,
            Some((began, _)) => context.now < *began + tuning::RETRY_BACKOFF.first,
        };
        let prompt = context.peers.prompt(context.now);
        (prompt.iter()).any(|peer| !self.replies.contains_key(peer) && has_time(peer))
    }

    /// Whether a request for account information can be answered. Fewer than a quorum may all be behind. But one that
    /// is busy with long answers counts, or a crowd could keep a frozen account's wallet from its locks.
    fn has_seen_enough(&self, context: &Context) -> bool {
        let network = &context.network;
        let enough = tuning::ACCOUNT_INFO_REPLIES_NEEDED.min(network.quorum());
        let least = if self.repeats == 0 { enough } else { 1 };
        let is_there = |peer: &_| {
            self.replies.contains_key(peer)
                || self.busy.contains(peer)
                || self
                    .turn
                    .as_ref()
                    .is_some_and(|(_, busy)| busy.contains(peer))
        };
        self.replies.len() >= least
            && network.validators().filter(is_there).count() >= network.quorum()
            && !self.awaits_a_holder(context)
    }

    /// The answer, if there are enough replies. After a retry it stops waiting for a better one:
    /// account information makes do with one reply, and a delivery with a quorum that has parked it.
    fn conclude(&self, context: &Context) -> Option<Response> {
        let quorum = context.network.quorum();
        let has_retried = self.repeats > 0;
        let replies = self.replies.values();
        match &self.request {
            Request::AccountInfo(address) => {
                let infos = replies.filter_map(|reply| match reply {
                    Reply::AccountInfo(info) => Some(&**info),
                    _ => None,
                });
                self.has_seen_enough(context)
                    .then(|| Response::AccountInfo(Arc::new(merge(*address, infos.collect()))))
            }
            Request::Lanes(address) => {
                let infos = replies.filter_map(|reply| match reply {
                    Reply::Lanes(info) => Some(&**info),
                    _ => None,
                });
                let view = || lanes::merge(&context.network, *address, infos.collect());
                (self.has_seen_enough(context)).then(|| Response::Lanes(Arc::new(view())))
            }
            // Only the caller can tell which answers are of use, so it is given all that come in time.
            Request::Credits(_) => {
                let has_all =
                    able(context, &self.request).all(|peer| self.replies.contains_key(&peer));
                let is_enough = match has_all || self.repeats >= tuning::REPEATS_FOR_CREDITS {
                    true => self.replies.len() > context.network.faults(),
                    false => has_retried && self.replies.len() >= quorum,
                };
                let pages = replies.filter_map(|reply| match reply {
                    Reply::Credits(page) => Some(page),
                    _ => None,
                });
                is_enough.then(|| Response::Credits(pages.cloned().collect()))
            }
            _ if self.replies.len() < quorum => None,
            Request::Receipt(..) => {
                let receipts = Vec::from_iter(replies.filter_map(|reply| match reply {
                    Reply::Receipt(receipt) => Some(receipt),
                    _ => None,
                }));
                let earliest = receipts
                    .iter()
                    .min_by_key(|it| it.certificate.header.issued)?;
                (receipts.len() >= quorum).then(|| Response::Receipt(Box::clone(earliest)))
            }
            Request::Deliver(_) => {
                let settled = replies
                    .filter(|reply| **reply == Reply::Delivered(Delivery::Settled))
                    .count();
                let silent = context
                    .peers
                    .up()
                    .filter(|peer| !self.replies.contains_key(peer))
                    .count();
                let state = if settled >= quorum {
                    Delivery::Settled
                } else {
                    Delivery::Parked
                };

                // Wait while the silent validators could still make a quorum that has settled it.
                (has_retried || settled >= quorum || settled + silent < quorum)
                    .then_some(Response::Deliver(Delivered { state }))
            }
            _ => {
                let pages = replies.filter_map(|reply| match reply {
                    Reply::Undecided(page) => Some(page),
                    _ => None,
                });
                // A payee holds invoices for as long as it has no quorum of whole lists, and one liar must not bring that about.
                let whole = pages
                    .clone()
                    .filter(|it| !it.statement.more && it.statement.unlisted == 0);
                let is_enough = matches!(self.request, Request::Undecided(..))
                    || whole.count() >= quorum
                    || has_retried
                    || able(context, &self.request).all(|peer| self.replies.contains_key(&peer));
                is_enough.then(|| Response::Undecided(pages.cloned().collect()))
            }
        }
    }
}

/// Merges validators' account information. Their numbers are unproved, so it takes the medians.
/// Locks and proofs carry the account's own signatures, so one validator's word is enough for
/// those.
fn merge(address: Address, mut infos: Vec<&AccountInfo>) -> AccountView {
    infos.sort_by_key(|info| info.depth);
    let depth = infos[infos.len() / 2].depth.clamp(BASE_DEPTH, MAX_DEPTH);

    infos.sort_by_key(|info| {
        info.account
            .map(|account| (account.next, account.credited()))
    });
    let account = infos[infos.len() / 2].account;
    let next = account.map_or(0, |account| account.next);
    let mut pending: Vec<_> = infos.iter().flat_map(|info| &info.locks).copied().collect();
    pending.retain(|lock| lock.transfer.sequence >= next);
    pending.sort_by_key(|lock| lock.transfer.sequence);
    pending.dedup_by_key(|lock| lock.transfer.sequence);

    let proofs = infos
        .iter()
        .filter_map(|info| info.proof)
        .filter(|proof| proof.slot().sequence >= next);
    AccountView {
        verified: false,
        address,
        exists: account.is_some(),
        next,
        balance: account.map_or(0, |account| account.balance),
        depth,
        pending,
        proof: proofs.min_by_key(|proof| proof.slot()),
    }
}
