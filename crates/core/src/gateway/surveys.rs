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
    context::{AskId, Context},
    deliveries::Deliveries,
};
use lantern_protocol::{
    Address, BASE_DEPTH, MAX_DEPTH, Millis, Receipt, ValidatorId,
    api::{AccountView, Code, Delivered, UndecidedQuery},
    wire::{Delivery, Look, Reply, Request},
};
use std::{cmp::Reverse, collections::BTreeMap};

/// What all surveys may hold. Each counts for `SURVEY_BYTES` beyond its messages, so 4,096 are open at most.
const MAX_BYTES: usize = 64 << 20;
const SURVEY_BYTES: usize = 16 << 10;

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

struct Survey {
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
pub struct Surveys {
    open: BTreeMap<AskId, Survey>,
    deliveries: Deliveries,
    bytes: usize,
}

impl Surveys {
    pub fn is_busy(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn awaits(&self, id: AskId) -> bool {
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
        if let Some(survey) = self.open.get_mut(&id) {
            survey.queue(id, &mut self.deliveries);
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
        self.start(context, client, ticket, nearest, Request::Look(address));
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
            .filter(|(_, survey)| survey.caller.is_none());
        let Some((&id, survey)) = unattended.find(|(_, survey)| survey.request == request) else {
            self.start(
                context,
                client,
                ticket,
                context.peers.up().collect(),
                request,
            );
            return;
        };
        survey.caller = Some((ticket, context.now.0));
        if survey.answer_if_ready(context) {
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
    ) -> AskId {
        let id = context.ask(to, request.clone());
        let survey = Survey {
            client,
            caller: Some((ticket, context.now.0)),
            bytes: SURVEY_BYTES + size(&request),
            request,
            started: context.now.0,
            asked_at: context.now.0,
            is_queued: false,
            repeats: 0,
            replies: BTreeMap::new(),
        };
        self.bytes += survey.bytes;
        self.open.insert(id, survey);
        self.make_room(context);
        id
    }

    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: AskId, reply: Reply) {
        let Some(survey) = self
            .open
            .get_mut(&id)
            .filter(|survey| survey.fits(from, &reply))
        else {
            return;
        };
        let added = size(&reply);
        let replaced = survey
            .replies
            .insert(from, reply)
            .map_or(0, |replaced| size(&replaced));
        survey.bytes = survey.bytes + added - replaced;
        self.bytes = self.bytes + added - replaced;

        if survey.answer_if_ready(context) {
            self.close(id);
        }
        self.make_room(context);
    }

    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now.0;
        let mut unattended = self
            .open
            .values()
            .filter(|survey| survey.caller.is_none())
            .count();
        self.open.retain(|&id, survey| {
            let patience = ASK_AGAIN_AFTER << survey.repeats.saturating_sub(1).min(MAX_DOUBLINGS);
            if !survey.is_queued && now >= survey.asked_at + patience {
                survey.repeats += 1;
                if survey.answer_if_ready(context) {
                    return false;
                }
                match survey.request {
                    Request::Deliver(_) => survey.queue(id, &mut self.deliveries),
                    _ => survey.ask_the_silent(context, id),
                }
            }

            if let Some((ticket, _)) = survey
                .caller
                .take_if(|(_, since)| now >= *since + GIVE_UP_AFTER)
            {
                context.answer(ticket, Err(Code::Unavailable.into()));
                if !matches!(survey.request, Request::Undecided(..)) || unattended == MAX_UNATTENDED
                {
                    return false;
                }
                unattended += 1;
            }
            survey.caller.is_some() || now < survey.started + LIST_LIFETIME
        });
        self.bytes = self.open.values().map(|survey| survey.bytes).sum();

        self.deliveries.retain(|id| self.open.contains_key(&id));
        while let Some(id) = self.deliveries.pop(context.now, context.network.size()) {
            let survey = self
                .open
                .get_mut(&id)
                .expect("only open surveys were retained");
            survey.is_queued = false;
            survey.ask_the_silent(context, id);
        }
    }

    fn close(&mut self, id: AskId) -> Survey {
        let survey = self
            .open
            .remove(&id)
            .expect("only an open survey is closed");
        self.bytes -= survey.bytes;
        survey
    }

    /// Once too much is held, ends the surveys of the clients that hold most, the oldest first. It frees an eighth
    /// at a time, so that a flood does not cause a sort for each call.
    fn make_room(&mut self, context: &mut Context) {
        if self.bytes <= MAX_BYTES {
            return;
        }

        // Each survey is ranked by what its client would hold if it had only this one and its newer ones.
        let mut held: BTreeMap<Client, usize> = BTreeMap::new();
        let mut ranked = Vec::new();
        for (&id, survey) in self.open.iter().rev() {
            let held = held.entry(survey.client).or_default();
            *held += survey.bytes;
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

impl Survey {
    fn queue(&mut self, id: AskId, deliveries: &mut Deliveries) {
        self.is_queued = true;
        deliveries.push(self.client, id, size(&self.request) as u64);
    }

    fn ask_the_silent(&mut self, context: &mut Context, id: AskId) {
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
            (Request::Look(address), Reply::Look(look)) => {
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
            Request::Look(address) => {
                let looks = replies.filter_map(|it| {
                    if let Reply::Look(look) = it {
                        Some(&**look)
                    } else {
                        None
                    }
                });
                let enough = if late { 1 } else { LOOK.1.min(quorum) };
                (self.replies.len() >= enough)
                    .then(|| Response::Look(Box::new(merge(*address, looks.collect()))))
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
fn merge(address: Address, mut looks: Vec<&Look>) -> AccountView {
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
