//! Wallets that are harder on a network than the shipped ones: they copy a backlog into every gateway's queue.
//!
//! A sender's transfers all go through one gateway at a time, in order, so that they can share a run. It moves
//! on when that gateway dies, stalls, gives up, or takes a second. Fault tests are judged under this policy, so
//! changing it changes their load.

use super::{
    MAX_WOKEN, Outgoing, Senders, Setback,
    tables::{BySender, Timers},
};
use crate::{
    measure::{Micros, SECOND},
    traffic::Due,
};
use lantern_protocol::{Address, MAX_RUN, SignedTransfer, Slot, Transfer, api::Code};
use std::collections::VecDeque;

/// How long a sender waits for any receipt before it tries elsewhere. This doubles, up to eight times.
const PATIENCE: Micros = SECOND;
/// How long it waits when no gateway answers, and at least after a refusal.
const PAUSE: Micros = SECOND / 20;

/// The transfers of every sender that still lack a receipt.
pub struct Outboxes {
    outboxes: BySender<Outbox>,
    timers: Timers,
    gateways: Gateways,
    /// How many transfers have been sent again since this was last cleared.
    resent: u64,
}

struct Outbox {
    pending: VecDeque<Due>,
    /// Where they last went, if any gateway answered.
    gateway: Option<usize>,
    /// Whether nothing is sent until the deadline.
    held: bool,
    /// The sequence up to which that gateway has been given them.
    sent: u64,
    /// How many gateways it has given up on.
    moves: usize,
    /// How many times in a row it has waited in vain.
    timeouts: u32,
    /// When it will next act, unless a receipt comes.
    deadline: Micros,
    /// Its live entry in the timers, which is never after the deadline.
    timer: Micros,
}

struct Gateways {
    /// Every gateway, the near ones first.
    order: Vec<usize>,
    near: usize,
    answering: Vec<bool>,
    outgoing: Vec<Vec<SignedTransfer>>,
}

impl Outboxes {
    /// For `count` gateways, of which senders prefer the `near` ones.
    pub fn new(count: usize, near: &[usize]) -> Self {
        let order = near
            .iter()
            .copied()
            .chain((0..count).filter(|index| !near.contains(index)))
            .collect();
        let (answering, outgoing) = (vec![false; count], vec![Vec::new(); count]);
        let gateways = Gateways {
            order,
            near: near.len(),
            answering,
            outgoing,
        };
        Self {
            outboxes: BySender::new(),
            timers: Timers::default(),
            gateways,
            resent: 0,
        }
    }
}

impl Senders for Outboxes {
    fn is_empty(&self) -> bool {
        self.outboxes.is_empty()
    }

    fn pay(&mut self, due: Due, now: Micros) {
        let sender = due.signed.transfer.sender;
        let outbox = self.outboxes.get_or_insert_with(sender, || {
            let gateway = self.gateways.choose(&sender, 0);
            let deadline = now + if gateway.is_some() { PATIENCE } else { PAUSE };
            self.timers.push(deadline, sender);
            let pending = VecDeque::with_capacity(1);
            Outbox {
                pending,
                gateway,
                held: false,
                sent: 0,
                moves: 0,
                timeouts: 0,
                deadline,
                timer: deadline,
            }
        });
        outbox.pending.push_back(due);
        outbox.send(&mut self.gateways);
    }

    fn confirm(&mut self, _: usize, transfer: &Transfer, now: Micros) -> Option<Due> {
        let outbox = self.outboxes.get_mut(&transfer.sender)?;
        let index = outbox
            .find(transfer.sequence)
            .filter(|&at| outbox.pending[at].signed.transfer == *transfer)?;
        let due = outbox.pending.remove(index);
        if outbox.pending.is_empty() {
            self.outboxes.remove(&transfer.sender);
        } else if outbox.gateway.is_some() && !outbox.held && index == 0 {
            // Only the oldest counts as progress, or a busy sender would never notice one left behind.
            (outbox.timeouts, outbox.deadline) = (0, outbox.deadline.max(now + PATIENCE));
            outbox.send(&mut self.gateways);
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
        let outbox = self
            .outboxes
            .get_mut(&slot.sender)
            .filter(|outbox| outbox.gateway == Some(gateway))?;
        let transfer = outbox.pending[outbox.find(slot.sequence)?].signed.transfer;
        outbox.sent = outbox.sent.min(slot.sequence);
        if !outbox.held {
            // Another gateway would say the same about the ledger.
            outbox.moves += usize::from(!matches!(
                why.code,
                Code::InsufficientFunds | Code::MissingPredecessor
            ));
            outbox.hold(
                slot.sender,
                now + why
                    .retry_after_ms
                    .map_or(PATIENCE, |ms| (Micros::from(ms) * 1_000).max(PAUSE)),
                &mut self.timers,
            );
        }
        Some(transfer)
    }

    fn set_answering(&mut self, gateway: usize, answering: bool, now: Micros) {
        self.gateways.answering[gateway] = answering;
        if !answering {
            for (&sender, outbox) in self
                .outboxes
                .iter_mut()
                .filter(|(_, outbox)| outbox.gateway == Some(gateway))
            {
                outbox.sent = 0;
                outbox.hold(sender, now, &mut self.timers);
            }
        }
    }

    fn wake(&mut self, now: Micros) {
        for _ in 0..MAX_WOKEN {
            let Some((timer, sender)) = self.timers.pop(now) else {
                return;
            };
            let Some(outbox) = self
                .outboxes
                .get_mut(&sender)
                .filter(|outbox| outbox.timer == timer)
            else {
                continue;
            };
            if outbox.deadline <= now {
                self.resent += outbox.retry(&sender, &mut self.gateways, now);
            }
            outbox.timer = outbox.deadline;
            self.timers.push(outbox.timer, sender);
        }
    }

    fn outgoing(&mut self, gateway: usize) -> Outgoing {
        Outgoing {
            transfers: std::mem::take(&mut self.gateways.outgoing[gateway]),
            withdrawn: Vec::new(),
        }
    }

    fn take_resent(&mut self) -> u64 {
        std::mem::take(&mut self.resent)
    }
}

impl Outbox {
    fn find(&self, sequence: u64) -> Option<usize> {
        self.pending
            .binary_search_by_key(&sequence, |due| due.signed.transfer.sequence)
            .ok()
    }

    /// Gives the gateway what it lacks, up to one longest run. Returns how many that was.
    fn send(&mut self, gateways: &mut Gateways) -> u64 {
        let Some(gateway) = self.gateway.filter(|_| !self.held) else {
            return 0;
        };
        let from = self
            .pending
            .partition_point(|due| due.signed.transfer.sequence < self.sent);
        let unsent = self
            .pending
            .range(from..self.pending.len().min(MAX_RUN).max(from));
        let count = unsent.len() as u64;
        for due in unsent {
            gateways.outgoing[gateway].push(due.signed);
            self.sent = due.signed.transfer.sequence + 1;
        }
        count
    }

    /// Acts on the deadline. Returns how many transfers went again.
    fn retry(&mut self, sender: &Address, gateways: &mut Gateways, now: Micros) -> u64 {
        let timed_out = !std::mem::take(&mut self.held) && self.gateway.is_some();
        if timed_out {
            (self.moves, self.timeouts) = (self.moves + 1, (self.timeouts + 1).min(3));
        }
        let gateway = gateways.choose(sender, self.moves);
        self.deadline = now + gateway.map_or(PAUSE, |_| PATIENCE << self.timeouts);
        // A gateway that asked for a retry still has whatever it did not let go of.
        if timed_out || gateway != self.gateway {
            (self.gateway, self.sent) = (gateway, 0);
        }
        self.send(gateways)
    }

    fn hold(&mut self, sender: Address, until: Micros, timers: &mut Timers) {
        (self.held, self.deadline, self.timer) = (true, until, until);
        timers.push(until, sender);
    }
}

impl Gateways {
    /// The gateway for a sender that has given up on `moves` others: the near ones in turn, then the rest.
    fn choose(&self, sender: &Address, moves: usize) -> Option<usize> {
        let home = usize::from(u16::from_le_bytes([sender.0[0], sender.0[1]]));
        let nth = |turn: usize| {
            self.order[if turn < self.near {
                (home + turn) % self.near
            } else {
                turn
            }]
        };
        let count = self.order.len();
        (0..count)
            .map(|step| nth((moves + step) % count))
            .find(|&gateway| self.answering[gateway])
    }
}

#[cfg(test)]
mod tests;
