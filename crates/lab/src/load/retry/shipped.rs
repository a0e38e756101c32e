//! The SDKs' retry policy, as `docs/protocol.md` specifies it, for a great many senders that share one stream to each gateway.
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
use lantern_protocol::{Address, Digest, MAX_RUN, Slot, Transfer, api::Code};
use std::{collections::VecDeque, ops::RangeInclusive};

/// How long a sender waits for a receipt before it asks a second gateway too. This doubles, up to the longest.
const FIRST_HEDGE: Micros = 5 * SECOND;
const LONGEST_HEDGE: Micros = 20 * SECOND;
/// How long it leaves alone a gateway that has failed. This doubles, up to the longest.
const FIRST_BACKOFF: Micros = SECOND / 10;
const LONGEST_BACKOFF: Micros = 5 * SECOND;
/// The least time between two requests to a gateway that says to ask again.
const LEAST_INTERVAL: Micros = SECOND / 10;
/// How long it leaves alone a gateway that refuses for another reason: as long as that asks, within these bounds.
const REFUSED: RangeInclusive<Micros> = SECOND / 5..=2 * SECOND;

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
    /// The gateways that it is asking, or waiting to ask. Never empty.
    requests: Vec<Request>,
    /// The other gateways, in the order in which it will turn to them. Most senders never need this.
    line: Option<VecDeque<Request>>,
    /// When it will ask one more gateway.
    hedge_at: Micros,
    /// How long it waited for that.
    hedge: Micros,
    /// The first sequence that has gone to no gateway, so that resends can be counted.
    unsent: u64,
    timer: Micros,
}

/// One sender's dealings with one gateway.
struct Request {
    gateway: usize,
    /// The gateway has been given the transfers below this sequence.
    sent: u64,
    /// When it was last given any.
    sent_at: Micros,
    /// It is given nothing more until this time.
    resume_at: Option<Micros>,
    /// Whether its connection has closed, and the sender has yet to move on.
    has_failed: bool,
    /// How long it will be left alone if it fails, before jitter.
    backoff: Micros,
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
            urls: urls
                .iter()
                .map(|url| url.trim_end_matches('/').to_owned())
                .collect(),
            near,
            far,
            answering: vec![false; urls.len()],
            outgoing: vec![Outgoing::default(); urls.len()],
            resent: 0,
        };
        Self {
            senders: BySender::new(),
            timers: Timers::default(),
            gateways,
        }
    }
}

impl Senders for Shipped {
    fn is_empty(&self) -> bool {
        self.senders.is_empty()
    }

    fn pay(&mut self, due: Due, now: Micros) {
        let address = due.signed.transfer.sender;
        let sender = self
            .senders
            .get_or_insert_with(address, || Sender::new(self.gateways.first(address), now));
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
                self.gateways.outgoing[request.gateway]
                    .withdrawn
                    .push(transfer.slot());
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

    fn release(
        &mut self,
        gateway: usize,
        slot: Slot,
        why: Setback,
        now: Micros,
    ) -> Option<Transfer> {
        let sender = self.senders.get_mut(&slot.sender)?;
        let transfer = sender.pending[sender.find(slot.sequence)?].signed.transfer;
        let index = sender.request_to(gateway)?;
        let request = &mut sender.requests[index];
        // A run's transfers are refused one by one. The first refusal decides for all.
        if slot.sequence >= request.sent {
            return Some(transfer);
        }

        let asked = why.retry_after_ms.map_or(0, |ms| Micros::from(ms) * 1_000);
        match why.code {
            Code::Pending => request.repeat(slot, request.sent_at + LEAST_INTERVAL),
            Code::Overloaded => request.repeat(slot, now + jittered(asked.max(LEAST_INTERVAL))),
            Code::Unavailable => sender.fail(index, slot.sender, &mut self.gateways, now),
            // It may be a lie. The SDKs never come back after a final refusal, but the load's payments are all
            // valid, and one that gave up would hide how long the network took.
            _ => {
                let come_back = now + asked.clamp(*REFUSED.start(), *REFUSED.end());
                sender.move_on(index, slot.sender, &mut self.gateways, come_back);
            }
        }
        sender.schedule(slot.sender, &mut self.timers);
        Some(transfer)
    }

    fn set_answering(&mut self, gateway: usize, answering: bool, now: Micros) {
        let was_answering = std::mem::replace(&mut self.gateways.answering[gateway], answering);
        if answering || !was_answering {
            return;
        }
        // To move them all here would hold up the rows that come due. `wake` moves a few at a time.
        for (&address, sender) in self.senders.iter_mut() {
            let Some(index) = sender.request_to(gateway) else {
                continue;
            };
            let request = &mut sender.requests[index];
            if request.sent > 0 {
                *request = Request {
                    sent: 0,
                    has_failed: true,
                    resume_at: Some(now),
                    ..*request
                };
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
            if let Some(sender) = self
                .senders
                .get_mut(&address)
                .filter(|sender| sender.timer == timer)
            {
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
    fn new(gateway: usize, now: Micros) -> Self {
        Self {
            pending: VecDeque::with_capacity(1),
            requests: vec![Request::new(gateway)],
            line: None,
            hedge_at: now + FIRST_HEDGE,
            hedge: FIRST_HEDGE,
            unsent: 0,
            timer: Micros::MAX,
        }
    }

    fn find(&self, sequence: u64) -> Option<usize> {
        self.pending
            .binary_search_by_key(&sequence, |due| due.signed.transfer.sequence)
            .ok()
    }

    fn request_to(&self, gateway: usize) -> Option<usize> {
        self.requests
            .iter()
            .position(|request| request.gateway == gateway)
    }

    /// Does all that is due: asks one more gateway, leaves those that are down, and sends to the rest.
    fn act(&mut self, address: Address, gateways: &mut Gateways, now: Micros) {
        if self.hedge_at <= now {
            let next = self.line(address, gateways).pop_front();
            self.requests.extend(next);
            self.hedge = (2 * self.hedge).min(LONGEST_HEDGE);
            self.hedge_at = now + self.hedge;
        }

        for index in 0..self.requests.len() {
            // This ends, because a gateway that has failed is not ready again until later.
            while self.requests[index].is_ready(now) {
                let request = &self.requests[index];
                if gateways.answering[request.gateway] && !request.has_failed {
                    self.send(index, gateways, now);
                    break;
                }
                self.fail(index, address, gateways, now);
            }
        }
    }

    /// Gives the gateway of a request what it lacks, up to one longest run.
    fn send(&mut self, index: usize, gateways: &mut Gateways, now: Micros) {
        let request = &mut self.requests[index];
        request.resume_at = None;
        let end = self.pending.len().min(MAX_RUN);
        let start = self
            .pending
            .partition_point(|due| due.signed.transfer.sequence < request.sent);
        for due in self.pending.range(start.min(end)..end) {
            gateways.outgoing[request.gateway]
                .transfers
                .push(due.signed);
            request.sent = due.signed.transfer.sequence + 1;
            request.sent_at = now;
            gateways.resent += u64::from(request.sent <= self.unsent);
            self.unsent = self.unsent.max(request.sent);
        }
    }

    /// Moves on from a gateway that cannot serve, and backs off from it.
    fn fail(&mut self, index: usize, address: Address, gateways: &mut Gateways, now: Micros) {
        let backoff = self.requests[index].backoff;
        self.requests[index].backoff = (2 * backoff).min(LONGEST_BACKOFF);
        self.move_on(index, address, gateways, now + jittered(backoff));
    }

    /// Sends the gateway of a request to the back of the line, until `come_back`, and takes the one at the front.
    fn move_on(
        &mut self,
        index: usize,
        address: Address,
        gateways: &mut Gateways,
        come_back: Micros,
    ) {
        self.line(address, gateways);
        let left = self.requests.remove(index);
        self.close(left, gateways, come_back);
        let next = self
            .line(address, gateways)
            .pop_front()
            .expect("a gateway has just joined the line");
        self.requests.insert(index, next);
    }

    /// After a receipt from `gateway`, the sender's later transfers go there alone.
    fn stay_with(&mut self, gateway: usize, gateways: &mut Gateways, now: Micros) {
        self.hedge = FIRST_HEDGE;
        self.hedge_at = now + FIRST_HEDGE;
        if let Some(index) = self.request_to(gateway) {
            self.requests.swap(0, index);
            for extra in self.requests.split_off(1) {
                self.close(extra, gateways, now);
            }
        }
    }

    /// Withdraws what the gateway of `request` still holds, and puts it at the back of the line.
    fn close(&mut self, request: Request, gateways: &mut Gateways, come_back: Micros) {
        let slots = self.pending.iter().map(|due| due.signed.transfer.slot());
        let held = slots.take_while(|slot| slot.sequence < request.sent);
        gateways.outgoing[request.gateway].withdrawn.extend(held);

        let line = self
            .line
            .as_mut()
            .expect("the line is made before a request is added or replaced");
        line.push_back(Request {
            sent: 0,
            has_failed: false,
            resume_at: Some(come_back),
            ..request
        });
    }

    fn line(&mut self, address: Address, gateways: &Gateways) -> &mut VecDeque<Request> {
        let others = || {
            gateways
                .order(address)
                .into_iter()
                .skip(1)
                .map(Request::new)
                .collect()
        };
        self.line.get_or_insert_with(others)
    }

    /// Makes sure that it is looked at when it next has something to do, or sooner.
    fn schedule(&mut self, address: Address, timers: &mut Timers) {
        let next = self
            .requests
            .iter()
            .filter_map(|request| request.resume_at)
            .fold(self.hedge_at, Micros::min);
        if next < self.timer {
            self.timer = next;
            timers.push(next, address);
        }
    }
}

impl Request {
    fn new(gateway: usize) -> Self {
        Self {
            gateway,
            sent: 0,
            sent_at: 0,
            resume_at: Some(0),
            has_failed: false,
            backoff: FIRST_BACKOFF,
        }
    }

    fn is_ready(&self, now: Micros) -> bool {
        self.resume_at.is_none_or(|resume_at| resume_at <= now)
    }

    /// Sends everything from `slot` on again, at `time`.
    fn repeat(&mut self, slot: Slot, time: Micros) {
        self.sent = slot.sequence;
        self.resume_at.get_or_insert(time);
    }
}

impl Gateways {
    /// As [`lantern_client::gateway_rank`], which parses the URL each time. The lab's are in their usual form already.
    fn rank(&self, sender: Address, gateway: usize) -> Digest {
        Digest::of(&[
            b"lantern/gateway-order",
            &sender.0,
            self.urls[gateway].as_bytes(),
        ])
    }

    /// The order of `sender`: the near gateways by their ranks, and then the rest by theirs.
    fn order(&self, sender: Address) -> Vec<usize> {
        let mut order = [&self.near[..], &self.far].concat();
        let (near, far) = order.split_at_mut(self.near.len());
        for group in [near, far] {
            group.sort_by_cached_key(|&gateway| self.rank(sender, gateway));
        }
        order
    }

    /// The first in that order. It ranks no more gateways than it must, since every payment needs it.
    fn first(&self, sender: Address) -> usize {
        if let [only] = self.near[..] {
            return only;
        }
        let rank = |&gateway: &usize| self.rank(sender, gateway);
        self.near
            .iter()
            .copied()
            .min_by_key(rank)
            .expect("some gateway is near")
    }
}

/// `wait`, and up to half as much again.
fn jittered(wait: Micros) -> Micros {
    wait + rand::random_range(0..=wait / 2)
}

#[cfg(test)]
mod tests;
