//! The SDK's own retry policy, [`Route`], driven for a great many senders that share one stream to each gateway.

use super::{
    MAX_WOKEN, Outgoing, Senders, Setback,
    tables::{BySender, Timers},
};
use crate::{measure::Micros, traffic::Due};
use lantern_protocol::{Address, Digest, MAX_RUN, Slot, Transfer, api::Code};
use lantern_wallet_rules::{
    self as rules, COPY_AFTER, Choices, Condition, Move, PULSE_INTERVAL, Route,
};
use std::{collections::VecDeque, time::Duration};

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
    route: Route,
    /// What it has given the gateways of its route.
    requests: Vec<Request>,
    /// The first sequence that has gone to no gateway, so that resends can be counted.
    unsent: u64,
    /// A spare whose pulse it waits for, and until when. An SDK asks at once, but these senders share the load's next pulse.
    spare: Option<(usize, Duration)>,
    timer: Micros,
}

/// One sender's dealings with one gateway.
struct Request {
    gateway: usize,
    /// The gateway has been given the transfers below this sequence.
    sent: u64,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// New transfers go there as they come due.
    Open,
    /// It is given nothing more until the route says so.
    Paused,
    /// Its connection has closed, and the route has yet to hear of that.
    Broken,
}

/// The gateways, as one sender sees them.
struct SeenBy<'a>(Address, &'a Gateways);

struct Gateways {
    urls: Vec<String>,
    near: Vec<usize>,
    far: Vec<usize>,
    answering: Vec<bool>,
    conditions: Vec<Condition>,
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
            conditions: vec![Condition::Ready; urls.len()],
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
        // A run's transfers are refused one by one. The first refusal decides for all.
        if slot.sequence >= sender.requests[index].sent {
            return Some(transfer);
        }

        // The SDKs never come back after a final refusal, but the load's payments are all valid, and one that gave up
        // would hide how long the network took.
        let why = rules::Setback {
            code: Some(why.code),
            retry: Some(Duration::from_millis(
                why.retry_after_ms.unwrap_or(0).into(),
            )),
            jitter: rand::random(),
        };
        let choices = SeenBy(slot.sender, &self.gateways);
        if sender.route.missed(time(now), gateway, why, &choices) {
            let request = &mut sender.requests[index];
            (request.sent, request.state) = (slot.sequence, State::Paused);
        } else {
            sender.close(gateway, &mut self.gateways);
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
                (request.sent, request.state) = (0, State::Broken);
                sender.wake_by(now, address, &mut self.timers);
            }
        }
        // Its connection has closed, and that withdrew everything.
        self.gateways.outgoing[gateway] = Outgoing::default();
    }

    fn set_conditions(&mut self, conditions: Vec<Condition>, now: Micros) {
        use Condition::{Ailing, Ready};
        let old = std::mem::replace(&mut self.gateways.conditions, conditions);
        let new = &self.gateways.conditions;
        // Early copies go only to a gateway that is ready, so a backlog's senders need not be visited.
        if old == *new || !new.contains(&Ailing) || !old.iter().chain(new).any(|it| *it == Ready) {
            return;
        }
        for (&address, sender) in self.senders.iter_mut() {
            if sender.route.gateways().any(|it| new[it] == Ailing) {
                sender.wake_by(now, address, &mut self.timers);
            }
        }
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
            route: Route::new(time(now), gateway, COPY_AFTER),
            requests: Vec::with_capacity(1),
            unsent: 0,
            spare: None,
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

    /// Does all that its route says, and sends what is new to the gateways that it is asking.
    fn act(&mut self, address: Address, gateways: &mut Gateways, now: Micros) {
        while let Some(broken) = self.requests.iter().find(|it| it.state == State::Broken) {
            self.fail(broken.gateway, address, gateways, now);
        }
        self.seek_spare(&SeenBy(address, gateways), time(now));
        // This ends, because a gateway that has failed is not asked again until later.
        while let Some(step) = self.route.poll(time(now), &SeenBy(address, gateways)) {
            match step {
                Move::Ask(gateway) if gateways.answering[gateway] => self.open(gateway),
                Move::Ask(gateway) => self.fail(gateway, address, gateways, now),
                Move::Withdraw(gateway) => self.close(gateway, gateways),
            }
        }
        for index in 0..self.requests.len() {
            if self.requests[index].state == State::Open {
                self.send(index, gateways);
            }
        }
    }

    fn seek_spare(&mut self, choices: &SeenBy, now: Duration) {
        if let Some((spare, _)) = self.spare.take_if(|(_, until)| *until <= now)
            && choices.condition(spare) == Condition::Ready
        {
            self.route.copy_to(spare);
        }
        if let Some(spare) = self.route.spare(now, choices) {
            self.spare = Some((spare, now + PULSE_INTERVAL));
        }
    }

    fn open(&mut self, gateway: usize) {
        let (sent, state) = (0, State::Open);
        match self.request_to(gateway) {
            Some(index) => self.requests[index].state = state,
            None => self.requests.push(Request {
                gateway,
                sent,
                state,
            }),
        }
    }

    /// Gives the gateway of a request what it lacks, up to one longest run.
    fn send(&mut self, index: usize, gateways: &mut Gateways) {
        let request = &mut self.requests[index];
        let end = self.pending.len().min(MAX_RUN);
        let start = self
            .pending
            .partition_point(|due| due.signed.transfer.sequence < request.sent);
        for due in self.pending.range(start.min(end)..end) {
            gateways.outgoing[request.gateway]
                .transfers
                .push(due.signed);
            request.sent = due.signed.transfer.sequence + 1;
            gateways.resent += u64::from(request.sent <= self.unsent);
            self.unsent = self.unsent.max(request.sent);
        }
    }

    /// Moves on from a gateway that has no connection.
    fn fail(&mut self, gateway: usize, address: Address, gateways: &mut Gateways, now: Micros) {
        let why = rules::Setback {
            code: Some(Code::Unavailable),
            retry: None,
            jitter: rand::random(),
        };
        (self.route).missed(time(now), gateway, why, &SeenBy(address, gateways));
        self.close(gateway, gateways);
    }

    /// After a receipt from `gateway`, the sender's later transfers go there alone.
    fn stay_with(&mut self, gateway: usize, gateways: &mut Gateways, now: Micros) {
        self.route.progressed(time(now));
        self.spare = None;
        if self.request_to(gateway).is_some() {
            self.route.stay_with(gateway);
            while let Some(extra) = self.requests.iter().find(|it| it.gateway != gateway) {
                self.close(extra.gateway, gateways);
            }
        }
    }

    /// Withdraws what `gateway` still holds.
    fn close(&mut self, gateway: usize, gateways: &mut Gateways) {
        let Some(index) = self.request_to(gateway) else {
            return;
        };
        let Request { sent, .. } = self.requests.remove(index);
        let slots = self.pending.iter().map(|due| due.signed.transfer.slot());
        let held = slots.take_while(|slot| slot.sequence < sent);
        gateways.outgoing[gateway].withdrawn.extend(held);
    }

    /// Makes sure that it is looked at when it next has something to do, or sooner.
    fn schedule(&mut self, address: Address, timers: &mut Timers) {
        let spare = (self.spare.map(|(_, until)| until)).or(self.route.spare_at());
        let next = self.route.deadline().min(spare.unwrap_or(Duration::MAX));
        self.wake_by(next.as_nanos().div_ceil(1_000) as Micros, address, timers);
    }

    fn wake_by(&mut self, time: Micros, address: Address, timers: &mut Timers) {
        if time < self.timer {
            self.timer = time;
            timers.push(time, address);
        }
    }
}

impl Choices for SeenBy<'_> {
    fn order(&self) -> Vec<usize> {
        self.1.order(self.0)
    }

    fn condition(&self, gateway: usize) -> Condition {
        self.1.conditions[gateway]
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

    /// The order of `sender`: the near gateways by their ranks, and then the rest by theirs. Those that ail come last.
    fn order(&self, sender: Address) -> Vec<usize> {
        let mut order = [&self.near[..], &self.far].concat();
        let (near, far) = order.split_at_mut(self.near.len());
        for group in [near, far] {
            group.sort_by_cached_key(|&gateway| self.rank(sender, gateway));
        }
        order.sort_by_key(|&gateway| self.conditions[gateway] == Condition::Ailing);
        order
    }

    /// The first in that order. It ranks no more gateways than it must, since every payment needs it.
    fn first(&self, sender: Address) -> usize {
        if self.conditions.contains(&Condition::Ailing) {
            return self.order(sender)[0];
        }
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

fn time(now: Micros) -> Duration {
    Duration::from_micros(now)
}

#[cfg(test)]
mod tests;
