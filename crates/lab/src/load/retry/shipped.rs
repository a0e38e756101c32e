//! The SDKs' retry policy, for a great many senders that share one stream to each gateway.
//!
//! A gateway queues a transfer until it is confirmed, so a sender stays with its first gateway for as long
//! as that lives. It leaves at once a gateway that fails. Beside one that is only slow it adds another, after
//! 5 s, 10 s more and then every 20 s, and withdraws the extra copies on a receipt.

use super::{
    MAX_WOKEN, Outgoing, Senders, Setback,
    tables::{BySender, Timers},
};
use crate::{
    measure::{Micros, SECOND},
    traffic::Due,
};
use lantern_client::gateway_rank;
use lantern_protocol::{Address, MAX_RUN, Slot, Transfer, api::Code};
use std::collections::VecDeque;

/// How long a sender waits for a receipt before it asks a second gateway too. This doubles, up to the longest.
const FIRST_HEDGE: Micros = 5 * SECOND;
const LONGEST_HEDGE: Micros = 20 * SECOND;
/// How long it waits once every gateway has failed. This doubles, up to the longest.
const FIRST_BACKOFF: Micros = SECOND / 10;
const LONGEST_BACKOFF: Micros = 5 * SECOND;

/// The senders that still lack a receipt.
pub struct Shipped {
    senders: BySender<Sender>,
    /// When each sender must next be looked at. An entry that is not its sender's `timer` is stale.
    timers: Timers,
    gateways: Gateways,
}

struct Sender {
    /// Its transfers without a receipt, in order. Never empty.
    pending: VecDeque<Due>,
    /// Its open requests, at most one to each gateway.
    requests: Vec<Request>,
    /// The place, in its order of the gateways, of the one that it will ask next.
    next_rank: usize,
    /// How many gateways have failed it since its last receipt or backoff.
    failures: usize,
    /// How long its next backoff lasts, before jitter.
    backoff: Micros,
    /// When it will ask another gateway.
    ask_at: Micros,
    /// How long it will then wait before it asks yet another.
    hedge: Micros,
    /// The first sequence that has gone to no gateway, so that resends can be counted.
    unsent: u64,
    timer: Micros,
}

/// What a sender has asked of one gateway.
struct Request {
    gateway: usize,
    /// The gateway has been given the transfers below this sequence.
    sent: u64,
    /// It is given nothing more until this time, because it said to wait.
    resume_at: Option<Micros>,
}

struct Gateways {
    urls: Vec<String>,
    near: Vec<usize>,
    far: Vec<usize>,
    answering: Vec<bool>,
    outgoing: Vec<Outgoing>,
    resent: u64,
}

impl Shipped {
    /// For the gateways at `urls`, of which senders prefer the `near` ones.
    pub fn new(urls: &[String], near: &[usize]) -> Self {
        let (near, far) = (0..urls.len()).partition(|gateway| near.contains(gateway));
        let gateways = Gateways {
            urls: urls.to_vec(),
            near,
            far,
            answering: vec![false; urls.len()],
            outgoing: vec![Outgoing::default(); urls.len()],
            resent: 0,
        };
        Self { senders: BySender::new(), timers: Timers::default(), gateways }
    }
}

impl Senders for Shipped {
    fn is_empty(&self) -> bool {
        self.senders.is_empty()
    }

    fn pay(&mut self, due: Due, now: Micros) {
        let address = due.signed.transfer.sender;
        let sender = self.senders.get_or_insert_with(address, || Sender::new(now));
        sender.pending.push_back(due);
        sender.act(address, &mut self.gateways, now);
        sender.schedule(address, &mut self.timers);
    }

    fn confirm(&mut self, gateway: usize, transfer: &Transfer, now: Micros) -> Option<Due> {
        let sender = self.senders.get_mut(&transfer.sender)?;
        let index = sender.find(transfer.sequence)?;
        if sender.pending[index].signed.transfer != *transfer {
            return None;
        }
        let due = sender.pending.remove(index);

        for request in &sender.requests {
            if request.gateway != gateway && transfer.sequence < request.sent {
                self.gateways.outgoing[request.gateway].withdrawn.push(transfer.slot());
            }
        }

        if sender.pending.is_empty() {
            self.senders.remove(&transfer.sender);
        } else {
            sender.stay_with(gateway, &mut self.gateways, now);
            sender.act(transfer.sender, &mut self.gateways, now);
            sender.schedule(transfer.sender, &mut self.timers);
        }
        due
    }

    fn release(&mut self, gateway: usize, slot: Slot, why: Setback, now: Micros) -> Option<Transfer> {
        let sender = self.senders.get_mut(&slot.sender)?;
        let transfer = sender.pending[sender.find(slot.sequence)?].signed.transfer;
        let request = sender.requests.iter_mut().find(|request| request.gateway == gateway)?;
        request.sent = request.sent.min(slot.sequence);

        match why.code {
            Code::Pending => request.wait_until(now),
            Code::Overloaded => request.wait_until(now + jittered(why.pause())),
            // Another gateway would say the same about the ledger.
            Code::InsufficientFunds | Code::MissingPredecessor | Code::RecipientUnopened => {
                request.wait_until(now + why.pause());
            }
            Code::Unavailable => sender.leave(gateway, &mut self.gateways, now),
            // A real wallet would tell its user. The load's payments are all valid, so it asks elsewhere.
            _ => sender.leave(gateway, &mut self.gateways, now + why.pause()),
        }
        sender.schedule(slot.sender, &mut self.timers);
        Some(transfer)
    }

    fn set_answering(&mut self, gateway: usize, answering: bool, now: Micros) {
        let was_answering = std::mem::replace(&mut self.gateways.answering[gateway], answering);
        if answering || !was_answering {
            return;
        }
        for (&address, sender) in self.senders.iter_mut() {
            if sender.asks(gateway) {
                sender.leave(gateway, &mut self.gateways, now);
                sender.schedule(address, &mut self.timers);
            }
        }
        // Its connection has closed, and that withdrew everything.
        self.gateways.outgoing[gateway] = Outgoing::default();
    }

    fn wake(&mut self, now: Micros) {
        let mut woken = 0;
        while woken < MAX_WOKEN
            && let Some((timer, address)) = self.timers.pop(now)
        {
            if let Some(sender) = self.senders.get_mut(&address).filter(|sender| sender.timer == timer) {
                woken += 1;
                sender.timer = Micros::MAX;
                sender.act(address, &mut self.gateways, now);
                sender.schedule(address, &mut self.timers);
            }
        }
    }

    fn outgoing(&mut self, gateway: usize) -> Outgoing {
        std::mem::take(&mut self.gateways.outgoing[gateway])
    }

    fn take_resent(&mut self) -> u64 {
        std::mem::take(&mut self.gateways.resent)
    }
}

impl Sender {
    fn new(now: Micros) -> Self {
        Self {
            pending: VecDeque::with_capacity(1),
            requests: Vec::with_capacity(1),
            next_rank: 0,
            failures: 0,
            backoff: FIRST_BACKOFF,
            ask_at: now,
            hedge: FIRST_HEDGE,
            unsent: 0,
            timer: Micros::MAX,
        }
    }

    fn find(&self, sequence: u64) -> Option<usize> {
        self.pending.binary_search_by_key(&sequence, |due| due.signed.transfer.sequence).ok()
    }

    fn asks(&self, gateway: usize) -> bool {
        self.requests.iter().any(|request| request.gateway == gateway)
    }

    /// Does all that is due: opens another request, and gives each gateway what it lacks, up to one longest run.
    fn act(&mut self, address: Address, gateways: &mut Gateways, now: Micros) {
        if self.ask_at <= now {
            self.ask_another(&address, gateways, now);
        }

        let end = self.pending.len().min(MAX_RUN);
        for request in &mut self.requests {
            request.resume_at.take_if(|resume_at| *resume_at <= now);
            if request.resume_at.is_some() {
                continue;
            }
            let start = self.pending.partition_point(|due| due.signed.transfer.sequence < request.sent);
            for due in self.pending.range(start.min(end)..end) {
                gateways.outgoing[request.gateway].transfers.push(due.signed);
                request.sent = due.signed.transfer.sequence + 1;
                gateways.resent += u64::from(request.sent <= self.unsent);
                self.unsent = self.unsent.max(request.sent);
            }
        }
    }

    /// Opens a request to the next gateway that answers, or backs off if every one has failed.
    fn ask_another(&mut self, address: &Address, gateways: &Gateways, now: Micros) {
        let count = gateways.urls.len();
        while self.failures + self.requests.len() < count {
            let gateway = gateways.ranked(address, self.next_rank);
            self.next_rank = (self.next_rank + 1) % count;
            if self.asks(gateway) {
                continue;
            }
            if !gateways.answering[gateway] {
                self.failures += 1;
                continue;
            }

            if !self.requests.is_empty() {
                self.hedge = (2 * self.hedge).min(LONGEST_HEDGE);
            }
            self.requests.push(Request { gateway, sent: 0, resume_at: None });
            self.ask_at = now + self.hedge;
            return;
        }

        self.failures = 0;
        if self.requests.is_empty() {
            self.ask_at = now + jittered(self.backoff);
            self.backoff = (2 * self.backoff).min(LONGEST_BACKOFF);
        } else {
            self.ask_at = now + self.hedge;
        }
    }

    /// Gives up on `gateway`, and asks another at `then`.
    fn leave(&mut self, gateway: usize, gateways: &mut Gateways, then: Micros) {
        self.close(gateways, |request| request.gateway == gateway);
        self.failures += 1;
        self.ask_at = self.ask_at.min(then);
    }

    /// After a receipt from `gateway`, the sender's later transfers go there alone.
    fn stay_with(&mut self, gateway: usize, gateways: &mut Gateways, now: Micros) {
        if self.asks(gateway) {
            self.close(gateways, |request| request.gateway != gateway);
            self.failures = 0;
            self.backoff = FIRST_BACKOFF;
            self.hedge = FIRST_HEDGE;
            self.ask_at = now + FIRST_HEDGE;
        }
    }

    /// Ends some requests, and withdraws what their gateways still hold.
    fn close(&mut self, gateways: &mut Gateways, which: impl Fn(&Request) -> bool) {
        for request in self.requests.extract_if(.., |request| which(request)) {
            let slots = self.pending.iter().map(|due| due.signed.transfer.slot());
            let held = slots.take_while(|slot| slot.sequence < request.sent);
            gateways.outgoing[request.gateway].withdrawn.extend(held);
        }
    }

    /// Makes sure that it is looked at when it next has something to do, or sooner.
    fn schedule(&mut self, address: Address, timers: &mut Timers) {
        let next =
            self.requests.iter().filter_map(|request| request.resume_at).fold(self.ask_at, Micros::min);
        if next < self.timer {
            self.timer = next;
            timers.push(next, address);
        }
    }
}

impl Request {
    /// A run's transfers are refused one by one, and the first refusal sets the wait for all.
    fn wait_until(&mut self, time: Micros) {
        self.resume_at.get_or_insert(time);
    }
}

impl Gateways {
    /// The gateway at `rank` in the order of `sender`: the near ones by their hashes, and then the rest by theirs.
    fn ranked(&self, sender: &Address, rank: usize) -> usize {
        let (group, rank) = match rank.checked_sub(self.near.len()) {
            None => (&self.near, rank),
            Some(rank) => (&self.far, rank),
        };
        if let [only] = group[..] {
            return only;
        }

        let hash = |gateway: usize| gateway_rank(*sender, &self.urls[gateway]);
        let mut hashed: Vec<_> = group.iter().map(|&gateway| (hash(gateway), gateway)).collect();
        hashed.sort_unstable();
        hashed[rank].1
    }
}

/// `wait`, and up to half as much again.
fn jittered(wait: Micros) -> Micros {
    wait + rand::random_range(0..=wait / 2)
}

#[cfg(test)]
mod tests;
