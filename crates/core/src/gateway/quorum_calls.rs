//! Questions that take one round: deliveries, looks, and pages of undecided transfers.
//!
//! Each keeps one fitting reply from each validator, asks the silent ones again, and ends with enough.
//! A request or a reply can be hundreds of kilobytes long, so both are charged to the client who asked.
//!
//! A list of undecided transfers is as slow as a read, and in a backlog that is longer than a caller can be kept
//! waiting. One that began again each time would never end. So it goes on without its caller, and answers whoever asks
//! again with the same nonce.

use super::{
    Client, Response, Ticket,
    context::{Context, RequestId},
    deliveries::Deliveries,
};
use lantern_protocol::{
    Address, BASE_DEPTH, MAX_DEPTH, Millis, Receipt, ValidatorId,
    api::{AccountView, Code, Delivered, UndecidedQuery},
    wire::{AccountInfo, Delivery, Reply, Request},
};
use std::{cmp::Reverse, collections::BTreeMap};

/// What all quorum calls may hold. Each counts for `QUORUM_CALL_BYTES` beyond its messages, so 4,096 are open at most.
const MAX_BYTES: usize = 64 << 20;
const QUORUM_CALL_BYTES: usize = 16 << 10;

const ASK_AGAIN_AFTER: Millis = 500;
/// The wait doubles this often. It must stay well under the ten seconds for which a validator keeps a list going.
const MAX_DOUBLINGS: u32 = 3;
/// How long a caller is kept waiting.
const GIVE_UP_AFTER: Millis = 5_000;
/// How long a list goes on, with or without a caller.
const LIST_LIFETIME: Millis = 30_000;
/// The most lists that go on without a caller. Each may hold a page from every validator.
const MAX_UNATTENDED: usize = 64;

/// How many validators a look asks at first, and how many it waits for.
const LOOK: (usize, usize) = (7, 5);

struct QuorumCall {
    client: Client,
    /// Who waits for the answer, and since when.
    caller: Option<(Ticket, Millis)>,
    request: Request,
    started: Millis,
    asked_at: Millis,
    /// Whether it is a delivery that waits for its turn to be sent.
    is_queued: bool,
    /// How often it has been asked again.
    repeats: u32,
    replies: BTreeMap<ValidatorId, Reply>,
    /// What it is charged for its request and its replies.
    bytes: usize,
}

#[derive(Default)]
pub struct QuorumCalls {
    open: BTreeMap<RequestId, QuorumCall>,
    deliveries: Deliveries,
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
        if let Some(quorum_call) = self.open.get_mut(&id) {
            quorum_call.queue(id, &mut self.deliveries);
        }
    }

    pub fn look(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        address: Address,
    ) {
        let mut nearest = context.peers.prompt(context.now);
        if nearest.len() < LOOK.1 {
            nearest = context.peers.up().collect();
        }
        nearest.truncate(LOOK.0);
        self.start(
            context,
            client,
            ticket,
            nearest,
            Request::AccountInfo(address),
        );
    }

    pub fn undecided(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        query: UndecidedQuery,
    ) {
        let request = Request::Undecided(query.query, query.after);
        let mut unattended = self
            .open
            .iter_mut()
            .filter(|(_, quorum_call)| quorum_call.caller.is_none());
        let Some((&id, quorum_call)) =
            unattended.find(|(_, quorum_call)| quorum_call.request == request)
        else {
            self.start(
                context,
                client,
                ticket,
                context.peers.up().collect(),
                request,
            );
            return;
        };
        quorum_call.caller = Some((ticket, context.now.0));
        if quorum_call.answer_if_ready(context) {
            self.close(id);
        }
    }

    fn start(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        to: Vec<ValidatorId>,
        request: Request,
    ) -> RequestId {
        let id = context.ask(to, request.clone());
        let quorum_call = QuorumCall {
            client,
            caller: Some((ticket, context.now.0)),
            bytes: QUORUM_CALL_BYTES + size(&request),
            request,
            started: context.now.0,
            asked_at: context.now.0,
            is_queued: false,
            repeats: 0,
            replies: BTreeMap::new(),
        };
        self.bytes += quorum_call.bytes;
        self.open.insert(id, quorum_call);
        self.make_room(context);
        id
    }

    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: RequestId, reply: Reply) {
        let Some(quorum_call) = self
            .open
            .get_mut(&id)
            .filter(|quorum_call| quorum_call.fits(from, &reply))
        else {
            return;
        };
        let added = size(&reply);
        let replaced = quorum_call
            .replies
            .insert(from, reply)
            .map_or(0, |replaced| size(&replaced));
        quorum_call.bytes = quorum_call.bytes + added - replaced;
        self.bytes = self.bytes + added - replaced;

        if quorum_call.answer_if_ready(context) {
            self.close(id);
        }
        self.make_room(context);
    }

    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now.0;
        let mut unattended = self
            .open
            .values()
            .filter(|quorum_call| quorum_call.caller.is_none())
            .count();
        self.open.retain(|&id, quorum_call| {
            let patience =
                ASK_AGAIN_AFTER << quorum_call.repeats.saturating_sub(1).min(MAX_DOUBLINGS);
            if !quorum_call.is_queued && now >= quorum_call.asked_at + patience {
                quorum_call.repeats += 1;
                if quorum_call.answer_if_ready(context) {
                    return false;
                }
                match quorum_call.request {
                    Request::Deliver(_) => quorum_call.queue(id, &mut self.deliveries),
                    _ => quorum_call.ask_the_silent(context, id),
                }
            }

            if let Some((ticket, _)) = quorum_call
                .caller
                .take_if(|(_, since)| now >= *since + GIVE_UP_AFTER)
            {
                context.answer(ticket, Err(Code::Unavailable.into()));
                if !matches!(quorum_call.request, Request::Undecided(..))
                    || unattended == MAX_UNATTENDED
                {
                    return false;
                }
                unattended += 1;
            }
            quorum_call.caller.is_some() || now < quorum_call.started + LIST_LIFETIME
        });
        self.bytes = self
            .open
            .values()
            .map(|quorum_call| quorum_call.bytes)
            .sum();

        self.deliveries.retain(|id| self.open.contains_key(&id));
        while let Some(id) = self.deliveries.pop(context.now, context.network.size()) {
            let quorum_call = self
                .open
                .get_mut(&id)
                .expect("only open surveys were retained");
            quorum_call.is_queued = false;
            quorum_call.ask_the_silent(context, id);
        }
    }

    fn close(&mut self, id: RequestId) -> QuorumCall {
        let quorum_call = self
            .open
            .remove(&id)
            .expect("only an open survey is closed");
        self.bytes -= quorum_call.bytes;
        quorum_call
    }

    /// Once too much is held, ends the quorum calls of the clients that hold most, the oldest first. It frees an eighth
    /// at a time, so that a flood does not cause a sort for each call.
    fn make_room(&mut self, context: &mut Context) {
        if self.bytes <= MAX_BYTES {
            return;
        }

        // Each quorum call is ranked by what its client would hold if it had only this one and its newer ones.
        let mut held: BTreeMap<Client, usize> = BTreeMap::new();
        let mut ranked = Vec::new();
        for (&id, quorum_call) in self.open.iter().rev() {
            let held = held.entry(quorum_call.client).or_default();
            *held += quorum_call.bytes;
            ranked.push((*held, Reverse(id)));
        }
        ranked.sort_unstable();

        while self.bytes > MAX_BYTES - MAX_BYTES / 8
            && let Some((_, Reverse(id))) = ranked.pop()
        {
            if let Some((ticket, _)) = self.close(id).caller {
                context.answer(ticket, Err(Code::Overloaded.into()));
            }
        }
    }
}

fn size(message: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(message).expect("a message's length fits in memory")
}

impl QuorumCall {
    fn queue(&mut self, id: RequestId, deliveries: &mut Deliveries) {
        self.is_queued = true;
        deliveries.push(self.client, id, size(&self.request) as u64);
    }

    fn ask_the_silent(&mut self, context: &mut Context, id: RequestId) {
        self.asked_at = context.now.0;
        let silent = context
            .peers
            .up()
            .filter(|peer| !self.replies.contains_key(peer))
            .collect();
        context.ask_again(id, silent, self.request.clone());
    }

    /// Answers the caller, if there is one and there are replies enough. Returns whether it did.
    fn answer_if_ready(&self, context: &mut Context) -> bool {
        let Some((ticket, _)) = self.caller else {
            return false;
        };
        let Some(response) = self.conclude(context) else {
            return false;
        };
        context.answer(ticket, Ok(response));
        true
    }

    fn fits(&self, from: ValidatorId, reply: &Reply) -> bool {
        match (&self.request, reply) {
            (Request::Deliver(_), Reply::Delivered(_)) => true,
            (Request::AccountInfo(address), Reply::AccountInfo(look)) => {
                look.account
                    .is_none_or(|account| account.address == *address)
                    && look
                        .locks
                        .iter()
                        .all(|lock| lock.transfer.sender == *address)
                    && look
                        .proof
                        .is_none_or(|proof| proof.slot().sender == *address)
            }
            (Request::Undecided(query, after), Reply::Undecided(page)) => {
                page.signer == from
                    && page.statement.query == *query
                    && page.statement.after == *after
            }
            _ => false,
        }
    }

    /// The answer, if there are replies enough. Once it has had to ask again, it makes do with less.
    fn conclude(&self, context: &Context) -> Option<Response> {
        let (quorum, late) = (context.network.quorum(), self.repeats > 0);
        let replies = self.replies.values();
        match &self.request {
            Request::AccountInfo(address) => {
                let looks = replies.filter_map(|it| {
                    if let Reply::AccountInfo(look) = it {
                        Some(&**look)
                    } else {
                        None
                    }
                });
                let enough = if late { 1 } else { LOOK.1.min(quorum) };
                (self.replies.len() >= enough)
                    .then(|| Response::AccountInfo(Box::new(merge(*address, looks.collect()))))
            }
            _ if self.replies.len() < quorum => None,
            Request::Deliver(_) => {
                let settled = replies
                    .filter(|reply| **reply == Reply::Delivered(Delivery::Settled))
                    .count();
                let silent = context
                    .peers
                    .up()
                    .filter(|it| !self.replies.contains_key(it))
                    .count();
                let state = if settled >= quorum {
                    Delivery::Settled
                } else {
                    Delivery::Parked
                };
                (late || settled >= quorum || settled + silent < quorum)
                    .then_some(Response::Deliver(Delivered { state }))
            }
            _ => {
                let pages = replies.filter_map(|it| {
                    if let Reply::Undecided(page) = it {
                        Some(page)
                    } else {
                        None
                    }
                });
                Some(Response::Undecided(pages.cloned().collect()))
            }
        }
    }
}

/// The median account, with the locks and the proof that anyone showed: those carry their own signatures.
fn merge(address: Address, mut looks: Vec<&AccountInfo>) -> AccountView {
    looks.sort_by_key(|look| look.depth);
    let depth = looks[looks.len() / 2].depth.clamp(BASE_DEPTH, MAX_DEPTH);

    looks.sort_by_key(|look| {
        look.account
            .map(|account| (account.next, account.credited()))
    });
    let account = looks[looks.len() / 2].account;
    let next = account.map_or(0, |account| account.next);
    let mut pending: Vec<_> = looks.iter().flat_map(|look| &look.locks).copied().collect();
    pending.retain(|lock| lock.transfer.sequence >= next);
    pending.sort_by_key(|lock| lock.transfer.sequence);
    pending.dedup_by_key(|lock| lock.transfer.sequence);
    let proofs = looks
        .iter()
        .filter_map(|look| look.proof)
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
