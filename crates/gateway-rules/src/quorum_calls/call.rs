//! One quorum call: whom it asks, which replies fit, and what they add up to.

use crate::{
    Client, Response, Ticket,
    context::Context,
    deliveries::Deliveries,
    ids::RequestId,
    lanes,
    long_turns::{Kind, Question, Subject},
    seen::Seen,
    tuning::quorum_calls as tuning,
};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    Address, BASE_DEPTH, MAX_DEPTH, ValidatorId,
    api::{AccountView, Code, Delivered},
    wire::{AccountInfo, Delivery, Reply, Request, RequestError},
};
use lantern_safety::Instant;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub(super) struct QuorumCall {
    pub client: Client,
    /// Who waits for the answer, and since when.
    pub caller: Option<(Ticket, Instant)>,
    pub request: Request,
    pub started: Instant,
    pub asked_at: Instant,
    /// Whether it is sent only in its turn: a delivery that waits for one, or a question whose answer may be long.
    pub is_queued: bool,
    /// When it was first sent. No reply that it has is older.
    pub first_sent: Option<Instant>,
    /// Who has said that it is busy, since it was last asked. And whether more than `f` ever have.
    pub busy: BTreeSet<ValidatorId>,
    pub is_long: bool,
    /// Whether it is a delivery that more than `f` have been too busy to take.
    pub is_refused: bool,
    /// When its last turn began, and who has said since that it is busy.
    pub turn: Option<(Instant, BTreeSet<ValidatorId>)>,
    /// Whether a quorum has answered in that turn. It then waits for the rest without holding up other questions.
    pub has_yielded: bool,
    /// Whether it asks a large committee for account information, and has so far been put only to the nearest.
    pub is_narrow: bool,
    /// How often it has been asked again.
    pub repeats: u32,
    pub replies: BTreeMap<ValidatorId, Reply>,
    /// The locks in those replies. Only the first that shows a stretch keeps it.
    pub seen: Seen,
    /// How long each reply was when it came, unless it was asked to leave locks out.
    pub lengths: BTreeMap<ValidatorId, usize>,
    pub abridged: BTreeSet<ValidatorId>,
    /// What it is charged for its request and its replies.
    pub bytes: usize,
}

impl QuorumCall {
    pub fn question(&self) -> Option<Question> {
        Some((self.client, subject(&self.request)?))
    }

    /// Whether its answer is new enough for an `other` call, which waits for a turn to ask the same.
    pub fn serves(&self, other: &Self) -> bool {
        other.is_queued && other.request == self.request && Some(other.started) <= self.first_sent
    }

    /// The length of its whole replies, of which it has at least one. A few liars cannot choose it.
    pub fn median_reply(&self) -> usize {
        let mut sizes: Vec<_> = self.lengths.values().copied().collect();
        sizes.sort_unstable();
        sizes[sizes.len() / 2]
    }

    pub fn queue(&mut self, id: RequestId, deliveries: &mut Deliveries) {
        self.is_queued = true;
        deliveries.push(self.client, id, size(&self.request) as u64);
    }

    pub fn ask_the_silent(&mut self, context: &mut Context, id: RequestId) {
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
    pub fn ask(&mut self, context: &mut Context, id: RequestId, to: Vec<ValidatorId>) {
        let shorter = self.seen.shorter(&self.request);
        if shorter.is_some() {
            self.abridged.extend(&to);
        }
        context.ask_again(id, to, shorter.unwrap_or_else(|| self.request.clone()));
    }

    /// Answers the caller, if there is one and there are replies enough. Returns whether it did.
    pub fn answer_if_ready(&self, context: &mut Context) -> bool {
        let Some((ticket, _)) = self.caller else {
            return false;
        };
        let result = match self.conclude(context) {
            Some(response) => Ok(response),
            None if self.is_out_of_receipts(context) => Err(Code::ReceiptExpired.into()),
            None => return false,
        };
        context.answer(ticket, result);
        true
    }

    /// Whether so many lack a receipt that no quorum will ever show one, and the rest have had their time to.
    fn is_out_of_receipts(&self, context: &Context) -> bool {
        let is_not_kept = |reply: &&Reply| **reply == Reply::Rejected(RequestError::NotKept);
        self.replies.values().filter(is_not_kept).count() > context.network.faults()
            && self.replies.len() >= context.network.quorum()
            && (self.repeats > 0 || self.has_heard_all(context))
    }

    fn has_heard_all(&self, context: &Context) -> bool {
        (context.peers.up()).all(|peer| self.replies.contains_key(&peer))
    }

    /// Whether `reply` answers this request. Its signatures are good, but a Byzantine validator
    /// could send a true answer to some other question.
    pub fn fits(&self, from: ValidatorId, reply: &Reply) -> bool {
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
    pub fn widen(&mut self, context: &mut Context, id: RequestId) -> bool {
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
    pub fn awaits_a_holder(&self, context: &Context) -> bool {
        let has_time = |peer| match &self.turn {
            None => self.is_queued || self.repeats == 0,
            Some((began, busy)) if busy.contains(peer) => context.now < *began + tuning::LONG_TURN,
            Some((began, _)) => context.now < *began + FIRST_RETRY,
        };
        let prompt = context.peers.prompt(context.now);
        (prompt.iter()).any(|peer| !self.replies.contains_key(peer) && has_time(peer))
    }

    /// Whether a request for account information can be answered. Fewer than a quorum may all be behind. But one that
    /// is busy with long answers counts, or a crowd could keep a frozen account's wallet from its locks.
    pub fn has_seen_enough(&self, context: &Context) -> bool {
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
    pub fn conclude(&self, context: &Context) -> Option<Response> {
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
                let has_all = self.has_heard_all(context);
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
                (receipts.len() >= quorum || self.is_out_of_receipts(context))
                    .then(|| Response::Receipt(Box::clone(earliest)))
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
                    || self.has_heard_all(context);
                is_enough.then(|| Response::Undecided(pages.cloned().collect()))
            }
        }
    }
}

/// Whether it asks for account information of either kind.
pub(super) fn is_look(request: &Request) -> bool {
    matches!(request, Request::AccountInfo(_) | Request::Lanes(_))
}

/// What a question is about.
pub(super) fn subject(request: &Request) -> Option<Subject> {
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
pub(super) fn is_small(context: &Context) -> bool {
    context.network.size() <= tuning::ACCOUNT_INFO_FANOUT
}

pub(super) fn size(message: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(message).expect("a message's length fits in memory")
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
